# Bug 1306: a second `replace` went on from a log that the first had left behind

State: fixed

Found by a model, testing as an operator. A lone gateway ran in a copy, and was then replaced in the original. The resume had 1 of 6 commands. Release cdf9a99a has it too.

**Cause.** Only `init` had the check of [bug 807](bug-807-move-goes-on-with-a-log-left-behind.md).

**Fix.** `replace`, `spare --replace` and `tend` make it too. At first that refused the correction of a wrong host, as the script of bug 789 showed. So it is waived if [the stations show](bug-1312-frozen-station-vouches.md) that no gateway has run since.

**Test.** `test_no_successor_is_given_a_log_that_the_last_gateway_left_behind`, in `tests/launch/test_replacing.py`.

**Cost.** If they can't, replacing a successor that never started needs `--gone`, as in [bug 811](bug-811-correcting-a-move-is-refused.md).
