# Bug 137: One request took a gateway to hundreds of MB

State: fixed

Found by a model, testing the clients. Four million empty lists take 4 MB in MessagePack, and took the gateway from 52
to 343 MB before any check.

`wire/sizes.py` now estimates what a message over 4 KiB will become, before it is decoded. Over 32 MiB it is refused,
with the link kept. Otherwise it is charged by that estimate, up to a query's usual cap. Counting marker bytes, as for
JSON, doesn't work here, since they also occur within numbers and arrays.

`tests/front/test_limits.py` compares the estimate with `tracemalloc` for 15 kinds of value, and has the request itself.
The case that showed it failed before and passes now. The cost: a pass in Python over large messages, which takes runs
of numbers together.
