# Bug 2302: sign-outs from about 110 runs kept every console on that host from loading

State: fixed

A model found it, testing an earlier fix. It signed out once, and copied that cookie under other runs' names. From about 110 on, the gateway answered every request with 400.

**Cause.** Each run and user's sign-out leaves a cookie for 30 days, and a browser sends them all to every port of the host. A header may have 8 KB. A sweep of branches can have that many runs.

**Fix.** A sign-out keeps the newest 20. One cookie for all runs would not do, since signing out of a branch would then end its parent's console.

**Test.** `test_sign_outs_from_many_runs_do_not_fill_the_cookie_header`, in `tests/console/test_signing_out.py`, failed before.

**Cost.** An owner's closed tab at another port no longer learns of a sign-out that 20 others have followed.
