# Bug 2802: frequent stalls became a kind's weight, and its queries were refused

State: fixed

A model found it by giving the scheduler readings of 70 µs, of which some had a stall of 5 to 40 ms. A query that reaches 4,096 ranks, on hosts that stall three times a second, has one in a quarter of its readings.

**Cause.** A weight believed a leap if another had been recent, and at this rate one always has. A kind's first reading was believed outright.

**Fix.** A stall only ever adds. So where a plan foresees the cost, a reading is clipped to three times the least of its kind's last three. A first reading that would make a cheap guess expensive is clipped to three times that guess.

These are 1,000 queries on each of 20 seeds.

| Readings with a stall | Rule | Mean weight, ms | Refused |
|---|---|---|---|
| 4% | Before | 0.19 to 0.47 | 0 |
| | The least of three | 0.07 to 0.10 | 0 |
| 25% | Before | 3.8 to 27 | 2 to 741 |
| | The least of three | 0.27 to 0.84 | 0, and 2 on one seed |
| | The least of four | 0.10 to 0.34 | 0 |

**What failed.** The least of four is better here, but lets a kind that has really grown expensive go more than five times at too low a price, which a test forbids. Billing the third leap in a row at its reading made debts of 180 s, so a bill still stops at the new weight.

**What is left.** Commands' receipts are still the worst rank's. They only divide a period's measured time, and their provisional bills are corrected by it.

**Test.** The last two in `tests/budget/test_stalls.py`. The table's rows for the old rule are the first one's load.

**Cost.** A built-in query that really takes over three times its kind's usual cost is billed at that much, until three in a row have.
