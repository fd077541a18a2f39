# Bug 1751: a basis from the shell or HTTP passed, though a restore had given its index to another command

State: fixed

A model found it by reading. After a restore from an old backup, a write that was based on the old command 1 overwrote the new command 1.

**Cause.** Only a basis with an attempt was held against the restore, and the shell, HTTP and a bare index had none.

**Fix.** A basis whose attempt is unknown, or is from before the newest restore, counts as of the last index that no restore has given out twice. The shell and HTTP take `INDEX@STEP@ATTEMPT`. A branch and a take-over give no index out twice.

The first idea was to refuse every such basis. But no log knows how far the old one had got, so that would have refused all of them for ever, even for places that nobody had touched.

**Test.** `test_a_basis_with_no_attempt_is_tested_against_all_writes_since_a_restore` in `tests/system/test_several_users.py` failed before.

**Cost.** In a restored run, a basis with no attempt conflicts with every write to its place since the restore. The message says what to give.
