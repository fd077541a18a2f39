# Bug 1418: `orders()` can lack a confirmed order just as a resume is first heard

State: open

A model found it on real processes, testing the fix of [bug 1412](bug-1412-orders-lack-a-confirmed-order.md), of which it is the rest. It is no regression.

**How.** A call began with no ranks. The ranks of a resume were heard before it ended, and it gave their list, which lacked the client's confirmed track.

**Cause.** `listings.orders` waits for the client's commands only if ranks are heard when it begins.

**Fix.** It was found too late for a change to be tested, so no fix was tried. It should begin again if ranks have been heard meanwhile.

**Test.** The third in `tests/past/test_last_faults.py` is a strict expected failure.
