# Bug 1418: `orders()` can lack a confirmed order just as a resume is first heard

State: fixed

A model found it on real processes, testing the fix of [bug 1412](bug-1412-orders-lack-a-confirmed-order.md), of which it is the rest. It is no regression.

**How.** A call began with no ranks. The ranks of a resume were heard before it ended, and it gave their list, which lacked the client's confirmed track.

**Cause.** `listings.orders` waits for the client's commands only if ranks are heard when it begins.

**Fix.** It begins again if ranks that lack those commands have been heard meanwhile.

**Test.** `test_orders_has_a_confirmed_track_though_a_resume_is_heard_during_the_call`, in `tests/past/test_last_faults.py`, failed before.

**Cost.** That call waits for the resume, as one a moment later would.
