# Bug 941: more load gets fewer answers

State: open

A model found it, testing release cdf9a99a at four ranks a core. At steps of about 150 ms, 200 queries a second got 200 answers, 400 got 128 to 236, and 800 got 78. Those were single runs.

The simulator shows a milder fall, with 30 µs a query and 300 µs a ballot. Each row is 20 s, of one seed:

| Offered, a second | Answers a second | Added, % | The controller's savings at the end |
|---|---|---|---|
| 200 | 193, which was all | 4.47 | 0.76 |
| 240 | 225, which was all | 4.85 | -0.27 |
| 800 | 173 | 4.18 | -0.87 |
| 800, with `_FLOOD_MARGIN` at 1 | 195 | 4.46 | -0.32 |

**Cause.** The controller gives a flood less than a load that it serves whole, in two ways:

- `_FLOOD_MARGIN` counts a flood's time as 1.15 times what it was. That alone explains the fall from 193 to 173.
- From reading: while no gateway is short, queries may spend their savings and then owe as much again (`_GRACE`). Once one is short, any debt cuts the rate. So the 225 may not last.

Fixed costs magnify both, since all of a cut comes off the queries. With 20 µs a query and 200 µs each for a ballot and a boundary, 800 still got 253, against 227 for 240. The real fall to 78 was not reproduced, and may have a further cause.

**Fix.** None was tried on real cores. The margin stands for what refusals cost unseen, which the simulator lacks, so removing it may break the 5%.

**Test.** `test_more_load_gets_no_fewer_answers`, in `tests/simulator/test_held_back.py`.
