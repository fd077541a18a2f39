# Bug 880: a folder that is put back in place, with an older backup, brings a revoked token back

State: open

**Found by.** A model, testing a fix.

**How it showed.** The folder was saved, a backup made, and a token revoked. The folder's files were put back from the copy, and the run restored from the backup. The token steered.

**Cause.** Neither the files nor the log know of the revocation, and the folder's inode, which is the only sign of a copy, is unchanged.

**Fix.** Not tried. Revoking renames a token's file, so one that has been put back has a new inode or `ctime`. Recording those when a token is made would show it, and put the token in doubt.
But `chmod -R`, or touching files against a purge, changes `ctime` too. Until then, check `livesteer token list` after putting a folder back.

**Test.** `test_a_folder_that_is_put_back_in_place_with_an_older_backup_refuses_the_token`, in `tests/system/test_revoking_for_good.py`, is expected to fail.

**Cost.** None.
