# Bug 1495: `token adopt` makes a stale copy pass for the original

State: fixed

Found by a model, testing the fix of [bug 1310](bug-1310-backup-in-an-unused-copy.md), of which it is a case that remains.

**How.** The folder was copied in mid-run, and the run went on. After `token adopt` in the copy, `backup` and `init --resume --from` exited with 0, and two acked commands were gone. A series can then show the effects of commands that the run lacks. Release cdf9a99a has it too. By the code, `init --resume` in the copy does the same.

**Cause.** Those commands write the copy's inode to cluster.json, and `is_unused_copy` then no longer looks at the marks.

**Fix.** It goes by the marks alone, where there are any. Only a gateway's own write makes a mark the folder's own.

**Test.** `test_adopting_a_copys_tokens_does_not_vouch_for_its_log`, in `tests/launch/test_restored_past.py`, failed before.

**Cost.** A folder that was moved to another file system counts as a copy until a gateway has logged something in it, so its backup's restore may need `--accept-loss`.

**That fix caused bugs,** which a model that tested it found. An original whose files had been put back in place, as by `tar`, counted as an unused copy, so a restore overlooked its later commands. The search for an original now goes by the folder's inode again, and its test failed before.

**What is left.** The fix was kept, since the old fault was a silent loss and the first two of these are not.

- Restoring a fresh backup of such a folder is refused, until a gateway has started in it or `backup` is given `--data`. That is an expected failure in the same file.
- After `init --resume` in an up-to-date copy, `backup` exits with 2 and says that the original has gone on. The file restores whole.
- Seen once: starting the roles in a stale copy makes it count as used, and its backup then drops the original's later commands in silence. No fix has been tried, and it has no test.

**Final fix.** [The log has one home](../one-home.md), which ends all three. A stale copy starts no log, a folder that was put back is still the home, and `init --resume` in a level copy takes the home over.

**Final tests.** `test_a_folder_that_was_put_back_in_place_gives_a_whole_backup`, in `tests/launch/test_restored_past.py`, and `test_a_copy_that_is_behind_does_not_disturb_the_living_gateway`, in `tests/launch/test_home.py`.
