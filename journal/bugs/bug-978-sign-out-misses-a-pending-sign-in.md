# Bug 978: **Sign out** missed a tab that was still signing in

State: fixed

A model found it, testing the console. Release cdf9a99a had no such sign-out.

**How.** A link was pasted during an outage, and its user signed out in another tab at that address. After the outage the first tab steered.

**Cause.** A tab joined its user's visit when the gateway answered, and by then that began a new one.

**Fix.** The browser keeps the time of its last sign-out at that address, and a sign-in that began before it is ended. For a link, that is when its address was opened.

| Not kept | Why |
|---|---|
| Joining the visit that was there when the page got the link | A second model opened the link in a new tab during the outage. That page loaded only after the sign-out, and steered |
| A time for each user | It would leave the user's name in a shared browser |

**Test.** `test_signing_out_ends_the_sign_ins_that_are_still_on_their_way`, in `tests/console/test_signing_in.py`, failed before each fix.

**Cost.** Another user's sign-in that is pending at that moment is ended too, and may need a new link.
