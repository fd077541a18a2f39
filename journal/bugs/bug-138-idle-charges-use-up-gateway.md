# Bug 138: Seven chunked requests, or 1,023 TLS connections, used up a gateway

State: fixed

Found by a model, testing the clients. A body of unknown length was charged 8 MiB until it was answered. Each encrypted
connection was charged 64 KiB of the 64 MiB that replies need.

A body is now charged as it arrives. The charge for a connection was true: one takes about 50 kB, so 2,048 of them can't
fit in 64 MiB, and the manual promised both. Connections are now bounded by their number alone, so idle ones crowd out
nothing.

Two tests in `tests/front/test_limits.py` show it. Both cases that showed it failed before and pass now. The cost: a
gateway with 2,048 encrypted connections can hold about 100 MB beside its 64 MiB.
