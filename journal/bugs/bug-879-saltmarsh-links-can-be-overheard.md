# Bug 879: Saltmarsh's own links gave away its token, and are not encrypted

State: partly fixed

**Found by.** A model, reading the source of release cdf9a99a.

**How it showed.** Without MPI, each link between ranks began with the hash of `SALTMARSH_TOKEN`, which was all that a caller needed.

**Cause.** The greeting was a password.

**Fix.** A greeting is now an HMAC of a nonce and the rank, under a key for that one listener, which takes each nonce once. A challenge would be stronger, but a rank dials all its peers before any of them listens, and so can't wait for one.
A greeting to the coordinator can be replayed to a later run with the same token, so give each run its own.
The messages are still in the clear. Encrypting them was not tried: it would add to every step of the solver by which the overhead is measured.

**Test.** `tests/saltmarsh/test_greetings.py`, where the test of the messages is expected to fail.

**Cost.** Three HMACs for each new link. All machines of a run need the same release.
