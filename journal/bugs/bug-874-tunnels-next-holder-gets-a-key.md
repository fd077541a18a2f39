# Bug 874: the next holder of a closed tunnel's port was sent a live session key

State: partly fixed

`livesteer console`, `run` and `demo` now print an `https://` link under SSH, where the browser must come through a tunnel. `tests/front/test_sessions.py` tests that for the first.
A user who types `http://` through a tunnel that keeps the port is still exposed. [Serving no plain pages](../plain-pages.md) would end that, and was not chosen.

## Before release 0.4.0

**Found by.** A model, reading the records of release cdf9a99a.

**How it showed.** The manual's tunnel was opened as `http://127.0.0.1:7400`. When it closed, the page sent its key to whoever listened there next.

**Cause.** A key dies with the gateway's port, and a tunnel's near end is another port.

**Fix.** A page that is asked for at any port but the gateway's own, or at a loopback name of a gateway that isn't on loopback, is sent to `https://`. The manual's recipe uses that.
[The decision](../console-identity.md#plain-http) says what a browser can't fix.

**Test.** `tests/console/test_tunnels.py`. Its tunnel that keeps the gateway's port is expected to fail.

**Cost.** Through a tunnel, the browser warns of the certificate until it is accepted or `tokens/ca.pem` is trusted. It needs cryptography 45.
