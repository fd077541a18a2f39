# Bug 2951: `token add` succeeded in the folder of a run that had gone on elsewhere

State: fixed

A model found it, testing take-overs. The command printed a token that no gateway would ever take.

**Cause.** Unlike `token revoke`, it didn't ask whether a restore or take-over had ended the folder's log.

**Fix.** It asks, and names the new folder.

**Test.** Both cases of `test_the_old_folder_acks_nothing_and_every_tool_there_names_the_new_one` failed with the command added.

**Cost.** None.
