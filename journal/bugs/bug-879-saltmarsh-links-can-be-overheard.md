# Bug 879: Saltmarsh's own links gave away its token, and were not encrypted

State: fixed

**Found by.** A model, reading the source of release cdf9a99a.

**How it showed.** Without MPI, each link between ranks began with the hash of `SALTMARSH_TOKEN`, which was all that a caller needed. The messages were in the clear.

**Cause.** The greeting was a password.

**Fix.** A greeting is now an HMAC of a nonce and the rank, under a key for that one listener, which takes each nonce once. A challenge would be stronger, but a rank dials all its peers before any of them listens, and so can't wait for one.
That rules out TLS too. So between machines each message is sealed with AES-GCM, under a key for that link and direction. Links within a machine are not, so the overheads that were measured on one machine stand.
The coordinator's list of addresses is in the clear, and a greeting to it can be replayed to a later run with the same token, so give each run its own.

**Test.** `tests/saltmarsh/test_greetings.py`.

**Cost.** Three HMACs for each new link. Sealing and opening a message took 3.6 µs for 64 bytes, 14 µs for 64 KiB and 6.6 ms for 4 MiB. All machines of a run need the same release.
