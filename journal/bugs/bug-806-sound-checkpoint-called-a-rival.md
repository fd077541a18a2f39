# Bug 806: a second restore refused a sound checkpoint

State: fixed

Found by a model, testing the fixes of bugs 780 to 803, which caused it. The first restore had gone on from a checkpoint that held every command.

**Cause.** Its log lacked those commands' records, so it counted as another history.

**Fix.** A log that takes commands over from a checkpoint takes [their lineage](bug-796-checkpoint-of-another-history.md) too.

**Test.** The second in `tests/system/test_other_history.py`, and `tests/log/test_lineage.py`.

**Cost.** None.
