# Aiming at 60% of the budget

This describes commit 61162b4 or earlier. Much of that design was replaced: see [grant](grant.md).

## The problem

With an aim of 72%, overloads added 4.5% on average where 3.6 was charged, and about a quarter of them were really over 5%
(`budget-results-credit.md`). The difference is mostly what clients and gateways do to the machine, which no account can ration.
The 5% is a promise and capacity is a target, so we gave up capacity.

## What it costs, and what we tried to win back

On shared cores at 25 ms steps, upkeep and frames each took 1.1 points, so the cut comes almost wholly out of queries. One node, 400
queries a second, a fixed price of 0.5, seeds 91 to 93 in turn on a busy machine (`bench turns` with the variants `aim` and `stretch`):

| | Charged, % | Served a second |
|---|---|---|
| 72% | 3.6 to 3.7 | 249, 216, 266 |
| 60% | 3.0 to 3.1 | 118, 130, 171 |
| **60%, and periods lengthen when credit is low** | 3.0 to 3.1 | 116, 188, 188 |

We expected longer periods to save a third of the frames' cost, and they saved under a tenth. Much of that cost probably comes
once a regrid, in copies on write and patch tables, and not once a frame. They stay because they replace the rule that skipped frames.
A first version stretched to 70 ms and still skipped: an account counted what unsettled periods had spent, and not what they had earned.

Start-up also used credit that now came back slowly, while batches rested. That took one Desk run's median from 2 to 6 ms. So all
accounts start full, and rests begin at 70% of the credit, not 90. An agent with a spare core may rest 20 ms, not 12: at 2,500
queries a second, one pair of runs refused none with 20 and a fifth with 12.

The Desk, in turn with c5bbe94 at steps of about 42 ms, one run each unless more are given:

| | c5bbe94 | After |
|---|---|---|
| p99 at 400 a second, ms | 4.3, 4.6, 4.1 | 5.2, 4.1, 4.4 |
| p99 at 2,500 a second, ms | 20 | 165 |
| Stale at 8 ms steps | 14% | 25% |
| Stale with copied frames | 82% | 81% |

## Every load, at f7f127c

The method is that of `budget-results.md`, with one machine a row and 12 to 33 turns. These machines were slow and uneven, and could not
make steps of 5 ms. Added step time in percent:

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 9 | 3.4 ± 2.3 | 2.2 ± 2.4 | 3.9 ± 4.4 | 2.9 ± 5.2 | 5.1 ± 5.2 |
| spare | lent | 22 | 0.6 ± 3.6 | 5.4 ± 3.6 | 3.8 ± 3.4 | 3.1 ± 2.3 | 2.9 ± 4.1 |
| spare | lent | 95 | 2.4 ± 3.1 | 4.6 ± 3.6 | 1.8 ± 2.9 | 0.2 ± 4.9 | 4.2 ± 10.3 |
| spare | lent | 735 |  |  | -1.3 ± 6.6 |  |  |
| spare | copied | 9 | 4.3 ± 2.4 | 1.9 ± 1.8 | 3.5 ± 4.1 | 3.0 ± 5.2 | 4.8 ± 3.2 |
| spare | copied | 26 | 3.8 ± 4.3 | 3.2 ± 3.6 | -0.3 ± 4.5 | 4.8 ± 2.0 | 5.7 ± 5.2 |
| spare | copied | 93 | 0.5 ± 6.5 | 3.7 ± 2.7 | 7.2 ± 5.1 | 8.3 ± 6.1 | 7.6 ± 3.7 |
| spare | copied | 970 |  |  | 9.4 ± 13.5 |  | 7.3 ± 15.7 |
| shared | lent | 10 | 6.2 ± 2.1 | 4.4 ± 1.0 | 3.9 ± 0.9 | 2.9 ± 2.4 | 5.0 ± 1.9 |
| shared | lent | 35 | 3.6 ± 3.5 | 6.4 ± 3.5 | 8.3 ± 3.6 | 3.1 ± 1.8 | 3.9 ± 2.0 |
| shared | lent | 94 | 3.1 ± 2.6 | 4.2 ± 3.9 | 3.6 ± 2.4 | 5.4 ± 4.2 | 5.2 ± 3.9 |
| shared | lent | 821 |  |  | 1.7 ± 8.6 |  | 8.6 ± 5.6 |
| shared | copied | 11 | 4.4 ± 2.0 | 5.1 ± 2.3 | 1.5 ± 1.9 | 4.0 ± 3.1 | 6.0 ± 3.9 |
| shared | copied | 28 | 4.3 ± 1.9 | 3.7 ± 1.6 | 3.7 ± 2.1 | 1.2 ± 2.1 | 1.1 ± 2.9 |
| shared | copied | 90 | 1.0 ± 4.5 | -1.2 ± 3.9 | 3.5 ± 2.3 | 2.7 ± 4.5 | 3.5 ± 4.9 |
| shared | copied | 785 |  |  | 1.1 ± 3.3 |  | 6.0 ± 5.3 |

The 55 overloads average 4.0 ± 0.6%, or 3.7 ± 0.4 when weighted by their precision, and were charged 3.3. Sixteen read over 5%, none by more
than its interval. They scatter by 2.3 points, and the measurement alone would give 2.5. So the table can't show that any is over,
nor that each is under. **Storms are the exception as a group**: 5.1 ± 1.0, against 3.5 for the other three loads, with the same charge. A
storm's generators and the log's syncs share the machine, but we have not shown that they are the cause.

Queries served a second, whole and fresh, with the p99 of those in ms:

| Agents | Frames | Step, ms | Standard | Tenfold | With gathers | Costly views | Storm |
|---|---|---|---|---|---|---|---|
| spare | lent | 9 | 153 (12) | 612 (304) | 389 (360) | 78 (227) | 79 (247) |
| spare | lent | 22 | 198 (8) | 1,644 (232) | 500 (185) | 83 (187) | 94 (268) |
| spare | lent | 95 | 201 (9) | 1,886 (228) | 1,042 (261) | 93 (215) | 100 (396) |
| spare | lent | 735 |  |  | 3,364 (772) |  |  |
| spare | copied | 9 | 38 (1,347) | 234 (858) | 172 (940) | 31 (865) | 85 (2,641) |
| spare | copied | 26 | 63 (188) | 573 (780) | 514 (694) | 51 (913) | 86 (655) |
| spare | copied | 93 | 126 (51) | 1,204 (445) | 818 (701) | 94 (603) | 93 (538) |
| spare | copied | 970 |  |  | 3,368 (1,162) |  | 101 (237) |
| shared | lent | 10 | 45 (952) | 113 (922) | 70 (1,081) | 1 (609) | 26 (734) |
| shared | lent | 35 | 109 (523) | 220 (392) | 81 (613) | 21 (418) | 22 (823) |
| shared | lent | 94 | 198 (47) | 494 (369) | 177 (366) | 65 (320) | 67 (542) |
| shared | lent | 821 |  |  | 432 (1,736) |  | 101 (149) |
| shared | copied | 11 | 10 (712) | 10 (2,470) | 3 (984) | 2 (619) | 18 (3,123) |
| shared | copied | 28 | 31 (704) | 67 (1,526) | 20 (1,311) | 18 (1,105) | 23 (3,153) |
| shared | copied | 90 | 73 (770) | 164 (1,022) | 120 (995) | 16 (700) | 64 (4,247) |
| shared | copied | 785 |  |  | 804 (1,762) |  | 99 (186) |

Much less is served than in the table before, and copied frames are mostly stale. The machines were about half as fast, so the two
tables don't isolate the aim.

## Separate machines, at f7f127c

`bench stage` on 32 nodes, with the gateway, the station and the clients on three others. Many short turns (64 of 2.5 s, and 48 of 3.5)
narrowed the intervals from the ± 7 to 13 of the stage before. All 203,170 answers passed the checker, 39,093 of them only for sense, and
so did 2,707 commands.

| Agents | Load | Step, ms | Added, % | Charged, % | Served fresh, a second | p99 of those, ms |
|---|---|---|---|---|---|---|
| One rank and a spare core | Standard, steered throughout | 147 | | | All but 1 of 7,792 | 71 |
| | The same, with some windows of 1024x768 | 150 | | | All but 53 of 8,005 | 124 |
| | Standard, by turns | 145 | 2.7 ± 2.4 | 1.5 | 395 | 93 |
| | 8,000 a second, and gathers | 150 | 0.1 ± 3.0 | 1.5 | 477 | 1,352 |
| Four ranks and the agent on one core | Standard, steered throughout | 160 | | | 3, and 11 stale | 944 |
| | Standard, by turns | 151 | 4.1 ± 2.2 | 3.7 | 15 | 635 |
| | 4,000 a second, and gathers | 153 | 5.8 ± 2.4 | 3.9 | 6 | 746 |

The flood with spare cores was limited by the gateway's link (`slow-links.md`). On one core, upkeep alone is charged 2.1 to 2.2%, so the
floor under the accounts sets their income, and it can't pay for fresh frames. **Such machines at such steps are hardly served, and
still may pass 5%.** No aim would cure that; only cheaper upkeep, or a core for the agent.
