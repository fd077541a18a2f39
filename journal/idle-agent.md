# A cheaper agent: fewer wakes, with faults noticed as soon

## The problem

On Quarter, at steps of about 1 s, an agent took 8.6 ms of a steered step and 6.8 ms of a bare one, beside 218 ms in the solver. The targets were a third of commit a398f9ad's time for an idle agent, and half for ranks and agent together under the standard load. A frozen role had to be noticed no later than before.

**On one machine the idle agent fell to about a half, which misses its target, and the loaded one to about three quarters.**

## Method

Two nodes each had four Saltmarsh ranks and their agent on one core, with sealed links, one station and three gateways. The ranks declared their mesh as one square of 121, so each node got about the traffic of one among 240.
Rank 0 slept for a random time in each step, as if it waited for a slow host, which gave steps of 0.5 to 1.5 s. The ranks answered at boundaries. Figures are a process's CPU clock and its voluntary context switches.
The two builds ran at the same time on the same cores of a busy virtual machine, and the same work varied by a fifth between periods. So compare only within a row.

## Where it went

A wrapper noted each of the agent's wakes. These are its figures for a second, before any change.

| Cause | Idle: wakes; µs each | Under the load: wakes; µs each |
|---|---|---|
| A beat, with its stamp and the answer | 5; 320 | 3; 320 to 450, with the entries that ride along |
| The timer's tick, with a report | 1.4; 400 | 1.2; 400 |
| Batches | | 2 to 4; 200 to 400 |
| The boundary's report and answers | | 1.1; 700 |
| The watchdog's beat | 0.5; 100 | 0.5; 100 |

Python was 48% of the idle agent's samples, and the kernel 30%.

**The 6.8 ms were probably not an idle agent's.** A bare turn has no ballot for four or five steps, so the agent takes it for a stall, and it then read each rank's state from `/proc` ten times a second. The stage now [prints both figures](../bench/README.md#separate-machines).
One more cost grew with the run: each survey of cores searched a folder for every node of the cluster.

## The floor

Toy processes on such a core answered a message every 0.4 s. Two runs:

| What it does | µs a wake |
|---|---|
| Wakes in uvloop, and does nothing | 61; 69 |
| A blocking read and write, with no event loop | 75; 94 |
| Echoes from uvloop | 106; 114 |
| Also puts a timer back | 136; 142 |
| Also opens and seals a record | 169; 168 |

A station calls an agent silent after 0.7 s, so the agent must run about 2.5 times a second if it is to have any margin. That alone is 0.42 ms a second, where a third of the old figure is 0.73.

## The design

**An agent is woken at every other beat.** A station still writes to it every 0.2 s, but every other write is an `Idle`, which needs no answer. It is the shortest of all messages, and on a sealed link the agent sets `SO_RCVLOWAT` just above its size, so it waits in the kernel.
When the agent's timer fires, it asks the kernel when bytes last came. So it leaves a frozen station after the same 0.5 s of silence. While part of a record has come, the mark is lowered, or a message's last few bytes would wait too.

**One node in each cell reports the steps.** The station gives full beats to its first node that it hears. The others get a `Knock`, while the round trip and the station's lag are under 20 ms together. They glance at their ranks' words, and answer with bytes that are ready. The station times that trip itself.
Such a node ticks every 3.5 s, or at once if the glance finds a stall, a problem, the run's end, or work that has changed by an eighth.

**Ticks ride on wakes that come anyway,** and the timer fires only for want of one. A step's end is noted at each such wake, and a stall is declared at its deadline. A stall is polled twice a step, between 0.1 and 0.7 s apart.

**Under load,** departures in long steps are up to 0.17 s apart, where they were 0.1. An entry that has missed a boundary waits for the next departure, but no longer than a step. A station never wakes a running node to say what the gateways have stored.

**Chores.** The survey lists the machine's shared memory once, and comes every 64 s where the agent shares cores. The keeper starts no task while it has nothing to keep.

## Results

| ms a second; wakes | Idle: a398f9ad | Idle: a node that is knocked on | Idle: the node that reports | Loaded: a398f9ad | Loaded: now |
|---|---|---|---|---|---|
| First pair | 2.19 to 2.40; 7.1 | 1.12; 3.4 | 1.76; 3.4 | 3.97; 10.4 | 2.85 to 2.91; 6.1 |
| Second | 2.17 to 2.21; 6.9 | 1.13; 3.3 | 1.30; 3.3 | 3.56 to 3.73; 10.2 | 2.73 to 2.82; 6.2 |
| Third | 2.17 to 2.36; 6.9 | 1.13; 3.3 | 1.37; 3.3 | 3.72 to 3.95; 10.0 | 2.78 to 2.82; 6.1 |

Each pair has 30 s idle and 25 s loaded. We took the cheaper of the two idle agents for the one that is knocked on. All queries were served, and this rig checks no answers. The station's time did not measurably change.

`python -m bench apart --nodes 2 --node-cores 1 --work 16 --run ordinary=unwatched/12,turns/40` checks its answers, and none was wrong. It has one run of each build, one after the other, at steps of 750 to 850 ms.
With no query the median agent took 2.1 ms a step before, and 1.1 now, of which one of the two agents reports the steps, and only the second figure has the supervisor. In bare steps it took 1.6 and 1.0.
Its loaded figures can't be compared: each node sent 8 MB a step, and the old build chose frames where the new one did not.

Each step, as it was added. These are single runs, each beside a398f9ad, so differences under a tenth mean little.

| Change | Idle, over a398f9ad's | Loaded |
|---|---|---|
| Idles, and ticks that ride | 3.8 wakes for 7.0. Its time was taken only with the wrapper | 6.4 wakes for 9.0 |
| Wider departures, waiting entries, and the chores | 0.65 | 0.80 |
| Knocks, with a time in each | 0.54 | |
| Knocks that are not decoded, and rarer surveys | 0.50 | 0.73 |

A knock took about 310 µs while it was decoded and its answer encoded, and about 260 afterwards.

## What it costs

| | a398f9ad | Now |
|---|---|---|
| A frozen agent is called silent after, s, in four trials on real processes | 0.53 to 0.67 | 0.43 to 0.69 |
| Agents leave a frozen station after, s, in four trials | 0.32 to 0.51 | 0.33 to 0.52 |
| The longest pause of an idle agent that is never called silence, s, by calculation | 0.6 | **0.4** |
| A query's median wait in the three pairs, ms | 613, 588, 618 | 649, 601, 666 |
| Its p99 | 1,350, 1,335, 1,283 | 1,353, 1,315, 1,442 |
| A command's median wait for its confirmation, s | 1.49, 1.44, 1.37 | **1.68, 1.54, 1.75** |

Other changes of this release are in the second column too, and we did not trace the later confirmations. Entries that wait longer for a departure are the likely cause.
A stall's end, or a rank that is stopped during a stall, shows up to half a step later where steps are long. A node that is knocked on finds its folder removed after up to 4 s.

## What went wrong

- **We first let the tick come later,** at up to 1 s. Allowances and stalls then reached the gateways later, and four tests of commands failed. It now rides on the last beat before it is due.
- **A stall that is declared too soon is not believed.** A gateway times it from its own news of the last step, and weighs it only when something happens. So the reporting node waits 0.2 s longer after such news. When every node did that, a rare tick's report of an old step put the stall off by seconds, which a new test caught.
- **Beats had been flushing entries by accident.** In a rest the next departure is many steps away, and a command then missed its boundary. Hence the bound of one step.
- **Halving the wakes saved only a third of the time.** A wake after 0.4 s is colder than one after 0.2, and it reads two records.
- **Stalls that are noticed sooner showed a race in a test.** It needed two refusals before the stall was known, since a stalled run earns by the clock. Its budget is now small enough for either order.
- **Widening the long gaps at first narrowed the middle ones.** We had also changed their slope, so at 0.3 to 0.5 s between boundaries nodes were woken twice as often. Another model traced that from a test of floods, and put the slope back.
- The new timings also showed [bug 2750](bugs/bug-2750-agent-returns-between-two-pauses.md).

## What stands in the way

A knocked agent's 1.13 ms are about 0.7 for its 2.5 knocks, 0.2 for ticks, and 0.2 for the watchdog, surveys and trimming. A knock passes through about fifteen Python functions, and the floor is 170 of its 260 to 290 µs.

| Not built | Estimate |
|---|---|
| Waking at every third beat | It would save 0.25 ms a second. A pause of 0.2 s would then count as silence, and some frozen stations would be left 0.2 s later |
| Silences that grow with the step, or with no client | Only this reaches 0.5 ms a step. Faults would be noticed later |
| A spare link to a second station, which says when the first is gone | Beats could then go only upwards, but no more rarely |
| The knock's whole path in C | At most 0.25 ms a second |
| Departures a third of a step apart | One wake less in a step, for 130 ms more at the p99 |

Under load a step has one boundary of 750 µs, one beat, and three or four departures of 200 to 500 µs. The first departure comes before the shortest of the last 48 steps would end, so uneven steps bring more. No part of any of them is large.
With no timetable, as in a load's first steps, gateways don't send together, and a node is woken about 20 times a second. That is unchanged.

We did not measure steps of 100 ms, or anything between machines.
