# Bug 880: a folder that is put back in place, with an older backup, brings a revoked token back

State: fixed

**Found by.** A model, testing a fix.

**How it showed.** The folder was saved, a backup made, and a token revoked. The folder's files were put back from the copy, and the run restored from the backup. The token steered.

**Cause.** Neither the files nor the log know of the revocation, and the folder's inode, which is the only sign of a copy, is unchanged.

**Fix.** A token's file holds its own inode and time of birth. Revoking renames that file, so one that has been put back is another. `init`, `run` and `demo` put such tokens in doubt, as they do in a copy of the folder.
A hard link is the same file, so revoking also writes the doubt into it.
`ctime` was not used, since `chmod -R`, or touching files against a purge, would lock everybody out.

**Test.** `test_a_folder_that_is_put_back_in_place_with_an_older_backup_refuses_the_token` and the next, in `tests/system/test_revoking_for_good.py`.

**Cost.** A folder that has been put back needs `token adopt`. [The decision](../revocations.md) has the limits.
