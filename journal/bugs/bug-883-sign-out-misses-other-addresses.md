# Bug 883: **Sign out** leaves tabs at another gateway signed in

State: shown to be impossible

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

**Test.** `test_signing_out_ends_a_tab_at_another_address`, in `tests/console/test_signing_in.py`, is expected to fail.
