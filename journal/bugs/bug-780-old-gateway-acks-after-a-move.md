# Bug 780: a gateway that was cut off during a move acked commands that never applied

State: fixed

Found by a model, testing release cdf9a99a. Acked adds came to 111, and the field stayed at 1.

**Cause.** `init` took silence for the gateway's end, and nothing told the gateway afterwards.

**Fix.** `init` [accounts for every old gateway](../old-gateways.md), and one that lives all the same ends as soon as it can know.

**Test.** `tests/launch/test_moving.py`.

**Cost.** One `stat` before each ack, of 3 µs on a local disk. Some moves need `--gone`.
