# Bug 3000: one client's long groups overtook each other

State: fixed

A model found it as a tester. A client sent 40 groups at once, of 41 down to 2 polygons. The log turned 201 to 269 copies away as out of order, and 8 and 11 of the 40 ended in doubt or refused at the default timeout. Release 0.3.0 turned none away.

**Cause.** Groups over 8 KiB had just been given several turns of the loop for their check, so shorter ones finished first. [Bug 1635](bug-1635-group-goes-by-later-definitions.md) had the same root. Commands that wait for a view's trial, or for news of a step, could be overtaken too.

**Fix.** `gateway/intake.py` holds a client's later commands behind one that waits, in the order in which they came. It holds 1,024 of a client, and refuses more as an overload. Other clients and voids don't wait.

**What was not chosen.** Doing each command's whole preparation in its turn is simpler, but forty records would then take forty trials in a row. So trials still begin at once, and only the checks take turns.

**Test.** `races/test_large_requests.py::test_a_clients_long_groups_keep_their_order_and_are_checked_once` saw 112 checks of 91 commands before. The next test covers the bound and other clients. With the finder's script, the log now turns none away.

**What is left.** In three runs of that script on a busy machine, the budget let 34, 30 and 40 groups in before the timeout of 10 s. The others were plainly refused, and none was in doubt. Release 0.3.0 had acked all 40 in 8 to 9 s, but was not run beside these. Sent shortest first, all 40 were acked in 6 s.

**Cost.** One look in a dictionary for each command. A held command waits for its predecessor's check, without which it could not have been logged.
