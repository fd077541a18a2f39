# Bug 292: a link with a round trip of over about 470 ms never opened

State: fixed

A lead that a model repeated behind a delaying proxy: a restarted agent was still not linked after 30 s.

**Cause.** TCP, TLS and the greeting take three round trips, and shared 1.4 s.

**Fix.** The greeting has its own 1.4 s. A frozen parent is left as soon as before, since it never finishes TLS, and a local socket opens at once.

**Limit.** A round trip must still be shorter than `silence_s`, 0.7 s, by which everything else judges a peer too. Longer waits after each failure were rejected: they would delay the return after a cut.

**Test.** `tests/station/test_links.py` failed before, and passes now.
