# A budget that measures

## The problem

The budget was a price list: 2,762 lines and 150 constants, with three loans, an overdraft, arrears and a reserve. It had been [rewritten once](grant.md) and had regrown.
It failed in both directions. With four ranks on a core it served 17 to 25% of the standard load, with acks of over 8 s. And a fetch that blocks added 11% while status said 0.9,
because only CPU time was charged. Each price had been added to cover something that the others missed, so we took away the reason for prices.

The ranks' half is now a sensor (`budget/sensor.py`), a controller (`controller.py`) and a rhythm (`rhythm.py`). The gateways' half is [the fair scheduler](fair-scheduler.md).
Figures are from cores of a virtual machine that was busy with other work. "Apart" is two nodes of three cores, four ranks a core, and 90 ms steps. Intervals are 95%.

## What to measure

| Option | Result |
|---|---|
| Step time itself | Not tried again. On many machines one point would take 45 minutes to see |
| Run-queue delay above a baseline | Not built. Where ranks share a core it is 75% of the time before steering does anything, and a run that is always steered has no baseline |
| Library time summed over a group of cores, by affinity | The old way. It divides the agent's burst by the number of cores, though the step waits for the one core that had it |
| **A running total for each core, bounded by run-queue delay** | Chosen |

Each rank and the agent add their steering CPU time to a word for the core that they are on. A rank reads its own core's word at each ballot. So ranks that share a core add up,
and never see each other's solver or anybody else's load. The kernel's count only bounds that from above, so an agent that works while the solver sleeps is free.

Slack is two words in the ballot: the longest that any rank was busy, and the longest that any would have been. Halo exchanges make their difference optimistic, so a part,
8 over the number of ranks, of the most taken from any rank counts anyway. On Apart at full service those two read 4.9 and 8.3%, and the instrument 7.9 ± 1.7.

| Case | Status | Instrument |
|---|---|---|
| Apart, ordinary, budget lifted | 7.2; 6.4 | 7.9 ± 1.7; 7.5 ± 1.7 |
| The same, held to the budget | 4.3 | 4.3 ± 1.9 |
| Four ranks in lockstep at 25 ms: idle; standard load; ten times that | 0.7; 3.8; 4.0 | 0.7 ± 0.4; 4.4 ± 0.7; 4.3 ± 0.9 |
| The same with slack, under a storm of commands | 4.1 | 4.4 ± 1.5 |
| No reduction, 15 ms steps | 4.3 | 4.2 ± 2.6 |
| A fetch of 2.6 ms that sleeps; that spins | 1.4; 1.3 | 2.0; 2.5, by the solver's own clock on a crowded host |
| Idle steps of 25 µs; 100 µs; 1 ms | 8.3; 3.8; 1.4 | 18.8; 4.6; 1.7, likewise |

With 16 ranks in lockstep at 25 ms, status was 1.2 points low. The error follows the boundaries, not the load: wakes, switches and cold caches. So the margin is a tenth of the budget
plus 0.15 ms a ballot. A flat fifth had left long steps with less than they could safely use.

With four ranks in lockstep on a busier host, the standard load read 4.1 against 5.2 ± 1.0, 3.6 against 4.6 ± 0.8, and 4.0 against 4.6 ± 0.6. So there it is at the edge of a point.
**Between real machines it is far out:** 4.7 against 9.1 ± 1.9. It counts only the ranks' and agents' own time, and not the kernel's or a tunnel's work on their traffic.

## The controller

One rate for everything was the plan. It fails because a second of an answer costs the step anything from 0.03 to 4 s, and a second of a command 1 to 4. A storm of commands would have
cut queries that were free. So feedback sets only the rate of quick queries. Commands and background work get plain shares, since their cost is measured directly.

| Fault | How it showed | Rule |
|---|---|---|
| Wind-up | The ranks can't tell whether the rate binds | It rises past its resting value only while a gateway says that it is short |
| Slow descent | From 0.2 to the 0.007 that binds on Apart took 6 s | While nobody is short it falls by up to half a period |
| Undershoot | It fell to 0.006 where 0.016 fits, since gateways hear late and have savings | A cut that has yet to show is taken off the next reading |
| Noise | One burst cut a load that fitted | No cut while the mean of 4 s fits, unless a period is 2.5 times over |
| A dive | At 1.3 times its aim it halved four times, to a quarter of the demand, before a gateway's savings ran out | It goes straight to the rate that fits, from what gateways admit for the ranks. In single runs, lockstep at 25 ms went from 85 to 91% served to 95, and Apart from 88 to 98. An integral term on top did nothing |
| The floor | An agent's beats and staging took 0.9%, more than the queries' whole aim | Those count as fixed work |
| A storm of commands | The model added 5.0 to 5.1% at a target of 4.35 | Commands aim at four fifths of the budget |

## Refusing saves little

We expected cost to follow the number of queries. On Apart a core paid 1.6 ms for a boundary with 6 queries, 2.8 ms for 39 and 5.9 ms for 103. So refusing four in five saved a third,
and a load that needed 6.4% was served 20% at 4%. That cliff is why the work had to get cheaper before any controller could serve the load.

| Remedy | Result |
|---|---|
| Under pressure, answer at every second step, or every 50 ms | Lost. It doubled modest users' p99 beside a flood. Gateways space out only the users who are short |
| Answer at every third step, on Apart | 5.2% against 6.4. A first trial at every second and fourth step showed under 0.2 points, and we wrongly concluded that all cost was per byte |
| Space answers by the measured time of fetching | Kept. In the model an 8 ms fetch had 35% refused, and now none, at 0.9% added |
| Space them by up to 0.15 s when the rate is near its floor | Kept, for short steps. Its own gain was small: a probe beside a flood saw 8 steps in a minute, against 3 |
| Let a refine ride Saltmarsh's next regrid | Commands on Apart fell from 1.9% to 1.2 |
| Move the agent between cores after each message | Its share on Apart fell from 3.2% to 2.5, in one run of each |
| Slices of 2 MB for gathers on shared cores, not 256 kB | 0.05 GB/s for a first gather on two nodes and 0.14 after it, against 0.024 for a first of twice the size |

## The boundary

With no accounts to keep, a boundary with nothing due notes its step and wakes nobody. With swept caches its three calls take 70 to 100 µs, and 490 when they settle the accounts.

- The clocks are native. The kernel's count had taken Python 15 to 20 µs cold.
- Skipping that read whenever the thread's CPU clock had kept up with the wall clock was a mistake. Reading the CPU clock makes the scheduler look at the thread,
  and on a crowded core 28% of ballots then lost it. The count is now read once a period.
- The accounts were a third of the upkeep at 90 ms steps, so they are settled every 0.5 to 1 s, not every 0.25.
- **The ballot is still Python.** In a crowded run its two halves take about 65 µs each, since the caches go cold again during the reduction. We estimate that C would save 0.2 to 0.4 points on Apart.
  It would have to hold the lane's votes and the sensor's sums too, and was [built later](native-ballot.md).

The aim was fifteen constants. There are about forty, most of them in the rhythm, and no prices but the margin and the 3% for an agent's spare core. That 3% is not calibrated.

## Stated limits

- **The solver's own calls** can't be refused (bugs 157, 164). They take 4.7 µs a step at least, and under 100 µs status reads low, since the outer calls aren't timed.
- **`looking` is true while a schedule for a field waits** (265), since `agree` doesn't know the next step. Fields are functions now, so only a solver that sets its tables at each such step pays.
- **Uneven ranks with no `agree` and no `start_minimum`** (163, 244) can have the 5% or prompt commands, since each vote makes all wait for the slowest. They get the 5%.
- **Where upkeep takes the whole target** (161, 282), requests still get a quarter of it, so the total is over the budget by up to a point.

The fault trial `abacus-timers` asks for 21% of a run whose upkeep is 4.7%. It timed the budget's queue where it meant to time the agents' hearing, and now times the age of replies.
It then passed at the default budget, in the one seed that was run, with 6% of its queries served.

## The rate that fits

Under a slight overload the rate fell to a quarter of the demand, since it halved blindly while gateways spent their savings. On Desk one run served 74% while adding only 2.1%.
Each batch now says what its gateway has admitted, and the ranks divide their aim by what that has cost them. In single runs on a busy host that
raised the share served from 88 to 96% with four ranks a core, and from 85-91 to 95% in lockstep.

The standard load's mean over four seconds swells by a sixth now and then, so a run whose status read 3.3 to 3.9% still refused 2 to 8%. Queries now save up what they leave
of their aim, to at most eight seconds of the budget's last tenth. A swell spends that, and a lasting overload still settles at the target. Its own gain was not measured apart from the change above.
At first they could use the whole margin. That was a mistake, since in lockstep the part for each ballot is really spent: short runs at 25 ms added 5.3 to 6.5%.
