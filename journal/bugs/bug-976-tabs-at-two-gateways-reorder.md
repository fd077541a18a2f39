# Bug 976: commands from tabs at two gateways can apply in reverse

State: partly fixed

The proof below shows only that two sign-ins can't be put in one order. It doesn't follow that the late command must overwrite the other.

**Fix.** A console's commands have a basis, and overlooked all writes of their own user. They now overlook only those of their own outbox and of the user's programs. So the late command meets a conflict, and its user decides.
A console's client is named `outbox/ID/…`. In the log's index a user is a unit interval, and an outbox gets one of 524,288 slivers of it. The search that leaves out "own" rows is the same test of overlap as before, and no stored format changes.

| Weighed, and not built | Why not |
|---|---|
| Overlook nothing, and let the page send again if all that is in the way is its own | Each try is a new command, so a duplicate of the tab could be told "never" of one that then applied. A user's own looping script would starve the page |
| Overlook own writes up to the index known at the press | That index is up to a status old, so the same script would nearly always conflict |

**Test.** Three tests in `tests/console/test_tabs.py`, one with three gateways over HTTPS.

**Cost.** Colleagues who share a token now meet conflicts in each other's consoles, which protects them. Two outboxes have one sliver once in 524,288 pairs, and then overlook each other as before.

**Left.** Commands that don't write to one place, such as **Pause** and **Proceed**, can still be logged in reverse. A test of that is expected to fail.

## Before release 0.4.0

**Found by.** A model, testing the console with three gateways. Release cdf9a99a has it.

**How it showed.** `inflow=900` waited in a tab whose gateway was frozen. The same person signed in at another gateway and sent `inflow=0`. When the first thawed, 900 applied last. Its tab had shown it as unsent throughout, with **Withdraw**.

**Cause.** Tabs [keep one order through the browser's storage](bug-103-tabs-defy-withdrawal-and-order.md), which is separate for each address.

**Why no fix exists.** Nothing can tell that two sign-ins are one browser's: [bug 883](bug-883-sign-out-misses-other-addresses.md) goes through the page, cookies and the gateways. So they are two clients, as two Python connections are. Two rules that need no such knowledge were weighed, and not built:

| Rule | Why not |
|---|---|
| A command expires some seconds after it was sent | The second can come sooner, or the gateway can freeze between the check and the append |
| The log refuses a command if its user has logged another since it was sent | Colleagues share one token by default. They would refuse each other's commands in plain use, and after an outage all but one would be lost |

The manual now says to withdraw a waiting command before turning to another gateway.
