# Answering during the step, on shared cores

[A later entry](fewer-wakes.md) has today's pacing, copy and choice of lane.

## The problem

An ordinary solver's replies waited for the next boundary, so the p99 was a whole step or more: 1,880 ms at 935 ms steps on Apart. The aim was a third of a step for steps of 500 ms or more, by default and within 5%.
Frames were never tried there. Their estimate was three times too high, and they had every field.

## What each change gains

These are single runs of `python -m bench apart --work 9 --run ordinary=standard/30`, with steps of 600 to 640 ms, on a machine whose other cores were busy. The frame lane was forced and the budget lifted.
The shares are the sensor's. A minute of turns at such steps has an interval of ± 4.6 points, so turns were of no use.

| Change, added in turn | Frames, % | Agents, % | All, % | p99, ms |
|---|---|---|---|---|
| [Four fields of six](fields-that-are-read.md), and ten batches a step that gateways send together | 4.2 | 5.6 | 11.0 | 112 |
| A prefetch one page ahead of the copy | 3.2 | 4.9 | 9.2 | 107 |
| The agent's work spread evenly over its node's cores | 3.2 | 2.2 | 6.4 | 97 |

Pacing was not timed by itself. The agent took 6 to 8% of one core in all three runs. It had followed the usual slack, and so put up to 41 ms of a step's 50 on one core. That is about as much as the slack varies by, so the sensor charged most of it.

| Copying 488 patches of 36 by 36, with cold caches | ms |
|---|---|
| `memcpy` | 0.91 |
| Streaming stores, as before | 0.78 |
| The same with a prefetch, which was chosen | 0.56 |
| The same with AVX-512, or four pages at once | 0.57, 0.62 |
| Reading alone, which is the limit | 0.44 |
| Comparing a static field with its copy | 0.85 |

## The aim is missed below about a second

Four ranks copy 22 MB each, which takes a core 15 to 18 ms a step. The standard load's answers, commands and upkeep take 2.7 to 3.3% in either lane. The budget aims at 4.5%, so frames fit only from steps of 1 to 1.4 s.
By default, with the real budget:

| Step, ms | Lane | Served, % | p50; p99, ms | Status, % |
|---|---|---|---|---|
| 597 | Boundary | 100 | 492; 964 | 3.1 |
| 991 | Frames for 11 s, then boundary | **83** | 1,234; 3,030 of those served | 5.4 |
| 1,084 | Boundary | 100 | 888; 1,724 | 2.7 |
| 1,899 | Frames | 100 | 61; 170 | 3.8 |

The run at 1,084 ms never tried frames, since its first two copies went into new pages and took up to 6.8 ms a field. Such copies are now given a usual speed.
**The run at 991 ms had that fix, and is the worst.** Frames came to about 5%, so the ranks rightly left them. Over the next 15 s the agent was charged nearly all of its 4% of a core, against half of 3% in the other runs,
and 17% of the queries were refused. We think that it had gone back to following the slack, since [the rule for chance](lean-agent.md) was not yet connected.

A copy at the limit of reading would still take 2% of a 500 ms step. These other designs were considered, and not built:

| Design | Why not |
|---|---|
| A frame at every second step | Replies must show confirmed commands, and the load has some at every step |
| Copying only the places that are asked about | A tenth of the queries span the domain |
| Leaving out spare rows, and copying a static field in place of comparing it | Together they would save about a sixth of the copy |
| Letting the agent read the solver's old array, and proving it unchanged by a digest | The digest reads every cell, which is four fifths of a copy |

A lighter load, or fewer fields, fits at shorter steps. In the simulator, one field that takes 1.2% is answered from frames at 600 ms steps.

## Choosing the lane

Frames begin when their predicted share fits beside what the ranks' own answers are taking. Before, only the frames' share counted, and after one failure the load had to fall under 1%.
The step that is used is the period's own, since the mean lags for many periods when steps grow shorter.

`tests/simulator/test_lanes.py` changes the step tenfold four times, sweeps a frame's cost across the limit, and plants single long steps. Three rules for patience failed there:

- **A time of 2.5 steps.** One long step ran up the time, and the next short one lowered the bar.
- **Three periods.** A calm period could have four steps, so frames came back only after 12 or more.
- **Two periods, however long.** Frames came back 9.4 s after steps had grown to a second. Calm periods are no longer lengthened, which had also named a slow node late.

One fault was older. A slow view that had waited in an agent's queue was run although its frame had gone, and then run again. It is now refused first.

## A trial that cost queries

The run that served 83% did not come again: two more tried frames and served 100%, and two runs of the older code did too. Its trace shows two causes.

The first was a spell of about 13 s, after frames had ended, in which the boundary lane took some 8%. We suspected the agent's placing, but its charge varies as widely without the change: 1.0 and 2.1 points before, and 1.8 to 2.6 after.

The second was that frames began in the first period of a new load, when none of its cost had been measured. So any frame that fitted alone was tried. While it was, queries put nothing by for slow spells.
On shared cores a new load is now answered by the ranks for two more steps, and frames begin only if they fit beside what those have cost.

These are simulated runs with steps of 1 s, frames of 2.8%, and answers that take 3.4 times as long for 14 s. There were eight seeds.

| Rule | Served, % | Seeds that served less than with no frames |
|---|---|---|
| No frames at all | 95.0 to 100 | |
| Frames at once | 88.9 to 100 | 7 |
| The load is measured first, for four steps | 95.4 to 100 | 1, by 0.6 points |

Four steps kept a light load waiting for over 3 s at steps of 600 ms, so two were chosen. The test has four of these seeds. We did not give a failed trial's time back to queries, since the run would then pass its budget.
A trial can therefore still cost queries, if those two steps were unusually cheap, or if the load grows afterwards.

## Frames began a step late when steps grew

The simulated test of steps that change tenfold failed on one seed after an unrelated change, which had only moved the place in a period at which the steps grew.
The period that straddles the change may count for nothing, and two more are needed. Each took three steps of 1 s, since it was planned by the mean step, which lags. Frames then began after 8.4 s.
A period is now planned by the last one's steps if those are over twice the mean. Of ten places in a period, one needed more than 8 s before, and none does now; the worst that was traced takes 7.3 s.
