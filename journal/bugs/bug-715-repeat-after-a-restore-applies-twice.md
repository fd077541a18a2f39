# Bug 715: a repeated HTTP command applied twice after a restore

State: fixed

Found by a model, testing release cdf9a99a. The backup lacked the command, and the checkpoint held it. With `void=1`, the client was told for good that it had not applied.

**Cause.** A name with no `born` counts as new unless the log knows it.

**Fix.** A checkpoint has 32 bits of the name of each of its last 4,096 commands. A log that takes the checkpoint's word for a gap keeps them, and answers `forgotten`. Refusing all names with no `born` would have stopped every HTTP client after such a restore.

**Test.** `tests/system/test_names_after_a_restore.py`.

**Cost.** A CRC for each command on each rank, and up to 20 kB in a checkpoint. After such a restore, up to one new name in a million is refused too. A repeat from further back, or beside a checkpoint of format 4, is not known.
