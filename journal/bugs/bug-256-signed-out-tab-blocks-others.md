# Bug 256: a signed-out tab of the console blocked the browser's other tabs

State: fixed

Found by a model, testing the fix of bug 103, which caused it. With a command unsent when its token was replaced, a tab held up every later command for as long as it stayed open.

**Cause.** It went on marking its command as being sent, though it would never reconnect by itself.

**Fix.** The user's next command sends the signed-out tab's first, or withdraws it if that tab has been closed. [An earlier fix withdrew it in both cases](../console-loses-nothing.md), which lost commands.

**Test.** `tests/console/test_tabs.py`. Its finder saw it fail, and it passes now.
