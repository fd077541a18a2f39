# Bug 256: a signed-out tab of the console blocked the browser's other tabs

State: fixed

Found by a model, testing the fix of bug 103, which caused it. With a command unsent when its token was replaced, a tab held up every later command for as long as it stayed open.

**Cause.** It went on marking its command as being sent, though it would never reconnect by itself.

**Fix.** A signed-out tab stops marking it, so after 10 s another tab withdraws it, as for a closed tab. If the user signs the old tab in again, it says that the command was withdrawn.

**Test.** `tests/console/test_tabs.py`. Its finder saw it fail, and it passes now.
