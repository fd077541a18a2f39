# Bug 524: an action that the history showed as `applied` became `rejected` after a crash

State: fixed

A model that checked a record of clients' requests suspected it from the code, and another showed it among the real roles on virtual time. It was not tried on separate processes.
An agent is down, so the command before a schedule stays undecided. The action runs within a step, and is shown as `applied`. Everything then crashes, and after the resume it is `rejected`.

**Cause.** Gateways saved actions' outcomes independently of entries'. With no outcome for the schedule, the resume took it for new, and found its moment passed.

**Fix.** An action's outcome is saved only with its schedule's, or after it.

**Cost.** Such an outcome, and those of later actions, are told only once the commands before the schedule are decided. Nobody has tried to break this fix.

**Test.** `tests/races/test_resumed_schedules.py`. Both cases failed before, and pass.
