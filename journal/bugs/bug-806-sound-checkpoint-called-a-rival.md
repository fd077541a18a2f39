# Bug 806: a second restore refused a sound checkpoint

State: partly fixed

Found by a model, testing the fixes of bugs 780 to 803, which caused it. The first restore had gone on from a checkpoint that held every command.

**Cause.** Its log lacked those commands' records, so it counted as another history.

**Fix.** Commands that it took over from a checkpoint count as held. That is read from its log, so only if that is a file in the folder.

**Test.** The second in `tests/system/test_other_history.py`, of which one case is expected to fail.

**Cost.** With etcd or `--data`, such a checkpoint is still refused.
