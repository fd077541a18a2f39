# Bug 1120: replacing three live gateways in turn lost large arrays and records

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Each had its own disk. Eight of twelve acked arrays were gone, and in another trial most recorded steps.

**Cause.** `replace` looked only at the log's quorum. A successor votes long before it has copied the rest. `backup` also gave up on all arrays once one was lacking.

**Fix.** The gateways that stay first give each other all that they hold, and `replace` waits for that. A live run's `backup` asks for every array.

My first fix had the leaving gateway hand its data over. A model, testing that, couldn't replace one whose disk had failed, and it did nothing for one that had been ended first. Whatever was on a majority is on one that stays, so the leaving one isn't needed.
That model then showed the exception: of only two gateways, the one that stays may be new. So it takes what it lacks, and if it can't, `replace` needs `--gone`.

**Test.** `test_a_gateway_leaves_only_once_both_others_have_the_arrays_and_records`, in `tests/launch/test_replacing.py`.

**Cost.** The copying time. A live gateway of three is replaced only while both others run. `tend` doesn't wait.
