# Bug 1120: replacing three live gateways in turn lost large arrays and records

State: fixed

Found by a model, testing the fixes of bugs 780 to 808 as an operator. Each had its own disk. Eight of twelve acked arrays were gone, and in another trial most recorded steps.

**Cause.** `replace` looked only at the log's quorum. A successor votes long before it has copied the rest. `backup` also gave up on all arrays once one was lacking.

**Fix.** A gateway that answers logs its own replacement, once a majority without it holds all that it does. `replace` waits for as long as it copies. A live run's `backup` asks for every array.

**Test.** `test_a_live_gateway_leaves_only_once_the_others_have_its_arrays_and_records`, in `tests/launch/test_replacing.py`.

**Cost.** The copying time. A live gateway of three is replaced only while both others run. A silent one delays `replace` by 2 s, and `tend` not at all.
