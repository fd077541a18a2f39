# Bug 882: the console's redirect looped behind a proxy

State: fixed

**Found by.** A model, testing a fix.

**How it showed.** A proxy that served HTTPS and reached the gateway over loopback in the clear got endless redirects.

**Cause.** The fix of bug 874 took it for a tunnel each time.

**Fix.** The redirect marks the address, and a marked one is served.

**Test.** `tests/console/test_tunnels.py`.

**Cost.** None.
