# Bug 867: an unsent command was out of sight, and couldn't be withdrawn

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** The sign-in form hid a waiting command, which applied at the next sign-in. With a frozen gateway, **Withdraw** came only after 10 to 14 s.

**Cause.** The button was part of the Steer form, and was shown only after a request had failed.

**Fix.** A command that isn't logged within half a second is shown over the page, with **Withdraw**, also when signed out and after a reload. A press doesn't wait for the request under way.

**Test.** `tests/console/test_tabs.py`.

**Cost.** None.
