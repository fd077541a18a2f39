# Bug 976: commands from tabs at two gateways can apply in reverse

State: shown to be impossible

**Found by.** A model, testing the console with three gateways. Release cdf9a99a has it.

**How it showed.** `inflow=900` waited in a tab whose gateway was frozen. The same person signed in at another gateway and sent `inflow=0`. When the first thawed, 900 applied last. Its tab had shown it as unsent throughout, with **Withdraw**.

**Cause.** Tabs [keep one order through the browser's storage](bug-103-tabs-defy-withdrawal-and-order.md), which is separate for each address.

**Why no fix exists.** Nothing can tell that two sign-ins are one browser's: [bug 883](bug-883-sign-out-misses-other-addresses.md) goes through the page, cookies and the gateways. So they are two clients, as two Python connections are. Two rules that need no such knowledge were weighed, and not built:

| Rule | Why not |
|---|---|
| A command expires some seconds after it was sent | The second can come sooner, or the gateway can freeze between the check and the append |
| The log refuses a command if its user has logged another since it was sent | Colleagues share one token by default. They would refuse each other's commands in plain use, and after an outage all but one would be lost |

The manual now says to withdraw a waiting command before turning to another gateway.

**Test.** `test_commands_keep_their_order_across_addresses`, in `tests/console/test_tabs.py`, is expected to fail.
