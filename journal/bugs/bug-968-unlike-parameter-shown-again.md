# Bug 968: after a command that left ranks unlike, one rank's value was shown for good

State: fixed

A model found it, testing the fix of [bug 960](bug-960-parameter-withheld-after-a-set.md), which caused it.

**Cause.** Any handler's assignment ended the withholding. If the values were then as before, so were the digests, and the ranks never compared again.

**Fix.** Such an assignment changes the digest. The value is shown until the next comparison, as in what is left of [bug 833](bug-833-unlike-parameters-shown-as-one.md).

**Test.** `test_a_command_that_leaves_them_unlike_shows_one_only_until_they_are_compared_again`, in `tests/rank/objects/test_likeness.py`.

**Cost.** One more comparison.
