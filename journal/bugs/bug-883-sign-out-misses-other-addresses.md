# Bug 883: **Sign out** leaves tabs at another gateway signed in

State: partly fixed

Each of two rows in the table below is right only for some cases, and together they leave few.

**Fix, at the gateways.** Only the owner's token is shared by default. The consoles of any other token share a *visit*, whose name counts that token's sign-outs, and signing out revokes the visit. That needs no clock and no new record, and a late receipt ends no later visit.
A program's WebSocket, which sends no `Origin`, belongs to no visit. A link gets its session when it is used, so a sign-out doesn't spoil it.

**Fix, in the browser.** Signing out changes a cookie that holds no secret. Tabs at the same host's other ports and schemes see that within a second, and hand in their own receipts. That covers the owner's token through tunnels, which are all at 127.0.0.1.
Another user's server on that host can set the cookie, which only signs the user out. It can also remove it, and a closed tab then stays signed in as before.

**Test.** `tests/console/test_signing_out.py`, with three gateways over HTTPS, `test_signing_in.py` and `tests/front/test_sessions.py`.

**Cost.** People who share a named token now sign each other out.

**Left.** A tab with the owner's token at another host name stays signed in, for the reasons below. That case of `test_signing_out_ends_a_tab_at_another_host` is expected to fail.

## Before release 0.4.0

**Found by.** A model, testing a fix.

**How it showed.** A person had signed in at two gateways, or at one over both `http://` and `https://`. After signing out at one address, tabs at the other went on steering.

**Cause.** A browser keeps each origin's storage apart.

**Why no fix exists.** The sign-out must end this browser's sessions, and no other's.

| Who would tell the other tab | Why it can't |
|---|---|
| The page | It can't reach another origin's storage. A hidden frame of another site gets a partition of its own, and a tunnel's address is known to nobody but its user |
| A cookie | It is shared between ports, but not between hosts, which is where other gateways are. Any other user's server on that host gets it too, and can set it |
| The gateways | Two sign-ins from one browser send them just what two colleagues with one token send. Ending both signs out everybody who shares that token, which by default is everybody |

Ending all of a user's sessions is what `livesteer token revoke` does. Each address needs its own link to sign in, and its own **Sign out** ends its sessions, with their tile addresses, at every gateway. The button and the manual say so.
