# Bug 978: **Sign out** missed a tab that was still signing in

State: fixed

A model found it, testing the console. Release cdf9a99a had no such sign-out.

**How.** A link was pasted during an outage, and its user signed out in another tab at that address. After the outage the first tab steered.

**Cause.** A tab joined its user's visit when the gateway answered, and by then that began a new one.

**Fix.** It joins the visit that was there when the link was given. If that has ended, the tab is signed out. Another user's pending sign-in goes on.

**Test.** `test_signing_out_ends_that_users_sign_in_that_is_still_on_its_way`, in `tests/console/test_signing_in.py`, failed before.

**Cost.** That link is used up.
