# The newest monitor yields first

## The problem

All records were thinned alike. An owner's cheap gauge lost 82% of its steps when a colleague added 40 records and then refined their region. Alarms and tracks were stopped by another rule, which [put alarms first and then the cheap](firm-orders.md).
Nobody could tell what a monitor would keep.

## The rule

Monitors get the room in the order of their log indices. The first that doesn't fit yields, and so do all newer ones. Records skip steps, all the same ones. Alarms and tracks stop.
A record that is older than an alarm stays whole until that alarm has stopped. While any record skips steps, a new monitor is refused.

The price is that an old monitor which turns expensive stops every newer alarm, however cheap. The earlier rule avoided that, but it could not promise anybody anything.

## How the cut is found

| Option | Why not |
|---|---|
| Cut by the gateway's guesses | A guess can be wrong by any factor, and a stop is final |
| Drop the newest, one a period | With 2,000 records that takes minutes |
| Time every monitor at every step | A lap costs about as much as a gauge |
| **Time them only while an account is in debt** | Chosen. Long lists of records have only 16 laps for each factor of e |

One collective then takes, for each monitor, the most that any rank has spent on it and all its elders. So monitors on different ranks don't add up. Only the choice was built, and the others were weighed on paper.
Records no longer pay back their credit, which ends [bug 1430](bugs/bug-1430-records-repay-slowly.md). In the script that showed the problem, the gauge now kept 120 steps and lost none, beside 26 later records.

## Forty users

Each has 25 gauges, a flux and an alarm at every step, and they share five tracks of 500 by 500. On Far, with 350 ms steps, the gateway first refused some of them.
It had priced each at its cost to the busiest rank, and added those up to the whole 2.5%, while the ranks measured 1.3%. A small monitor that fits alone now counts by the part of the domain that it covers, and at least one core's part, or an eighth.
With a quarter as the least, one run still refused some, and in another all 125 were accepted with no room to spare. They took 1.7%, and none lost a step. But only 35% of the standard load was served beside them. With the eighth, one run of 60 s there accepted all, and none lost a step. They were charged 2.2%, steering added 4.5 ± 1.5%, and 12% of the load was served.
