# Bug 796: a restored log accepted a checkpoint of another history

State: partly fixed

Found by a model, testing release cdf9a99a. After two restores, an add was `applied` by the log, and absent from the state.

**Cause.** A restored log takes the word of a checkpoint that is ahead of it.

**Fix.** `init` notes the attempts of each of the folder's logs that lacks some of the backup's commands. Their checkpoints are refused if they are ahead.

That needs the folder to know both logs. In a new folder, or with a sibling branch's checkpoint, the word is still taken. A checkpoint that named its log's epoch would close that, and has not been tried.

**Test.** `test_a_checkpoint_is_refused_if_its_log_lacks_commands_of_the_restored_one`, in `tests/launch/test_moving.py`. The first in `tests/system/test_other_history.py` is expected to fail.

**Cost.** None.
