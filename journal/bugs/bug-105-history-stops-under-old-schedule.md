# Bug 105: The console's history stopped once a pending schedule was 100 commands old

State: fixed

Found by a model, testing the console. An open page kept its old list, and a new one said that nobody had changed anything.

**Cause.** The list of pending schedules has one record for each, with the action's outcome. The page filed that as the action alone, and
threw when the newest 100 no longer supplied the command.

**Fix.** That record serves as both. The panel also says when it leaves out schedules or large commands, and when it can't be read.

**Tests.** The two `test_the_history_...` in `tests/console/test_outcomes.py` failed before and pass now.
