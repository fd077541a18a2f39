# Bug 121: Plain HTTP gave a token to whoever held the port, or to the network

State: partly fixed

The console's own page no longer gives a token to the port's next holder. [It seals the token](../plain-pages.md), and the test that was expected to fail now passes.
A token that curl sends to `http://`, or that is pasted into a page which the stranger has served, is still lost. The last test of `tests/console/test_port_holders.py` shows the first, and is expected to fail.

## Before release 0.4.0

[Links and browsers now hold only secrets that die with the port's holder](../console-sessions.md). A token that its user sends to `http://` still goes to whoever holds the port, and [no page can prevent that](../console-identity.md#plain-http).
The rest of this page is from before that.

Found by a model, reading the project's own records. While a gateway was down, another user could take its port, and an open console
would reconnect and log in there by itself.

## Fixed

**The port.** A supervisor binds its gateway's port for its own lifetime, with `SO_REUSEPORT`, without `SO_REUSEADDR`, and never listens.
Linux then lets only the same user's `SO_REUSEPORT` sockets listen there. A local cluster already held its ports, but with `SO_REUSEADDR`,
which let anybody in. Holding a listening socket was not chosen: clients would wait in its backlog instead of turning to another gateway.

**An open console.** With each `Proof` the gateway gives eight riddles and their answers, keyed by the folder's authority and its own
number. On a new socket the page asks one, once, and sends its token only on the right answer. An HMAC keyed by the token was the first
idea, but a page at `http://HOST` has no `crypto.subtle`, and any other gateway of the run could have been made to give that answer.

**A reload** runs the listener's own script, which can read the tab's storage. The token is stored under a pad that only the gateway's
present process gives, and that process is dead if its port is another's.

`tests/console/test_port_holders.py` tests these in Chromium, against listeners of its own that guess, hang up, relay to another gateway
or serve a page. Those five failed before and pass now. They run as one user, so the kernel's refusal of another user's `SO_REUSEPORT`
is not tested.

## Beyond help

- **A first visit.** The listener serves the script that reads the link or the pasted token. No code of ours runs, so none can check
  anything. A test in that file shows it, and is expected to fail.
- **curl,** to such a listener or across the network. The token is in the first bytes that it sends, before a gateway can say anything.
  Revoking each token that arrives in the clear was not chosen: it wouldn't unsend it, and one mistyped URL would lock out a run's owner.
- **A tunnel's near end,** taken by somebody who can also reach the live gateway. They can relay every message, and without TLS nothing
  ties an answer to the page's own socket.

In the first two, the gateway receives nothing, so nothing that it could do matters. An earlier form of this page said that refusing plain HTTP would end them. It wouldn't: curl sends
its token to `http://` whatever a gateway would have said, and a browser's user who clicks through the warning about a certificate trusts a stranger's just as well. They end only where the client
checks the listener first, as the Python clients do, or `https://` with `ca.pem` or the site's certificate. That works on the same port.

What is left for the project is what it prints. The link of `livesteer run` is for a port that is held until the run ends, and a new run revokes its token. So it leaks only if it is opened
after the end, while a stranger holds that port, and the token is of use only if that run is then resumed. A link whose token died with its launcher was weighed twice, and not built.
Every open console would be logged out by each `--resume`. Nor would it close the hole, by reasoning that was not tested: a resumed run has the same port, so a stranger's page that is still open shares its origin with the new link.

**Cost.** One more round trip for each connection. A tab that is reloaded after missing a gateway's restart asks for the token again.
