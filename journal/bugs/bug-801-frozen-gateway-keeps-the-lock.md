# Bug 801: a frozen gateway kept its successor out

State: fixed

Found by a model, testing release cdf9a99a. A second job failed beside a suspended one, after pointing the folder at itself.

**Cause.** The frozen gateway held the lock on the log.

**Fix.** `init` refuses while a gateway is frozen, unless given `--gone`. It and `replace` then say in the log's `-owner` file that the lock may be a replaced gateway's. Successors take over as they do on a file system with no locks.

**Test.** `test_a_frozen_gateway_keeps_no_successor_out_and_acks_nothing_when_it_wakes`, in `tests/launch/test_moving.py`.

**Cost.** While that lock is held, each start of the gateway copies the log.
