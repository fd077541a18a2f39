# Bug 1808: a copy took the log over without the home's newest records and tracks

State: fixed

The project's own notes [admitted it](../one-home.md#what-no-file-can-show), and a model that listed the known bugs saw that the handover can read the home.

**Cause.** Records, tracks and checkpoints' files grow while the log doesn't, and only the logs were compared.

**Fix.** Before a gateway, `adopt`, `replace` or `init --resume` makes a level copy the home, it merges those from the old home (`launch/handover.py`). Replacing the copy's file would have been simpler, but loses a sound copy to a damaged home.

**Test.** `tests/launch/test_handover.py` failed before.

**Cost.** A lone gateway reads its log once more as it starts, which [took 0.8 to 150 ms](../one-home.md#what-it-costs) when it was last timed. If the home's store can't be read, it warns and goes on.
