# What a node pays for queries: messages, frames and monitors

## The problem

On Apart the agent was 1.3 points of about 4.5, and on machines with one core each of its messages costs the ranks a further 0.4 ms.
Frames took 6.8% at steps of 520 ms, and forty users' monitors took 2.1 points on Far. We counted what a node does in a step before we changed anything.

The counts come from a packet capture on the bridge of `python -m bench apart`, a log of the station's messages, and wrappers that read each thread's CPU clock.
They are single runs of 20 to 30 s, on eight cores of a virtual Xeon whose other cores were busy. The same work varied by a fifth between runs, and the counts hardly did. Shares are the sensor's.

## The boundary lane was already near its least

These are six nodes of one core and four ranks, with 505 ms steps, the standard load and packets of 60 kB.

| In a step | The node that sends least | The busiest | The least possible |
|---|---|---|---|
| Writes down with batches | 1.9 | 1.9 | 1 |
| Writes down with entries or lists of read fields | 1.1 | 1.1 | 0 |
| Beats, each of which is answered | 1.3 | 1.3 | 1, or a frozen station isn't left within a second |
| Packets down, and how many are bare acks | 18; 14 | 33; 29 | |
| Packets up, and how many are bare acks | 28; 4 | 139; 3 | 21 and 128, for the bytes |
| MB up | 1.2 | 7.7 | The same |
| The agent's wakes | 5.6 | 6.9 | 3 |
| The agent's CPU time, ms | 3.1 | 9.9 | |

So an agent takes about 1.8 ms a step and 1 ns a byte. A tenth of the queries span the domain, so every step's batches touch every node, and routing them would spare none.
A query that doesn't touch a slow node doesn't wait for it. With one node of six held up for 250 ms at each boundary, 70% of the replies had left the gateway within 114 ms.

| Change | What it gains by itself |
|---|---|
| Entries ride with the next departure wherever steps are over 150 ms, and so do lists of read fields | Such writes fell from 1.1 a step to 0.4, in runs with steps of 505 and 613 ms |
| The fast path sends the answers that follow the monitors', and stays ready after a look between boundaries | Python's copy of all replies is saved. It took 2.7 ms of the agent's 10.5 on Far. In the simulator Python had sent 228 of 228 such messages, and now sends under 24 |
| The agent may move between its copies of a long step's answers | One spell of over 20 ms had been charged in full to every core. The agents' charge had read up to 4.4 points, for 1.5 of CPU time on each core. No run has been made with that change alone |
| The agent lists its folder for old maps every 16 s, and not at every tick | Not timed by itself |

| Not built | Why |
|---|---|
| Foreseeing regrids, to leave out the departures before a long step's end | It would save about 0.8 writes a step. A solver with three calls may regrid after its ballot, and its queries would then miss that boundary |
| Not waking the agent for a batch | The ranks need the batch when they vote, and only the agent can open a sealed link |
| Carrying the questions in the ballot | They are about 30 kB a step, which every hop of the reduction would carry |
| Sending the oldest queries' answers first from the station | It could shorten the p99 on real links by the burst's 100 ms or so. One machine can't show that |

## The frame lane sent three times too many messages

Gateways sent their batches together, ten times a step. But the station passed each on alone, and the agent answered each in a write of its own.
The station now waits for the other gateways for up to an eighth of a gap, and entries ride along. Once steering takes 60% of the budget, a step has six departures.

| Two nodes of 12 ranks, at steps of 510 to 540 ms | Before | After |
|---|---|---|
| Writes down to a node, a step | 27 to 30 | 8 to 9 |
| Bare acks from it | 12 | 6.5 |
| Its agent's wakes, with its moves between cores | 35 to 38 | 20 to 22 |
| The agents' share, % | 2.33 | 2.09 |
| A rank's frame, ms | 3.9 | 3.2 |
| The frames' share, % | 2.8 | 2.4 |
| All of steering, % | 6.8 | 5.8 |
| The wait in the gateway: median and p99, ms | 34; 80 | 59; 131 |

On machines with one core the 20 saved messages should be worth about 8 ms a step more, which we haven't measured.

**We guessed wrongly that wakes were most of the agent's cost there.** Three quarters of it is the kernels and the sending, which follow the bytes.

**Fewer departures first caused refusals.** A query counts against the agents' window while it waits to leave, and 125 ms of the standard load filled that. Queries waited up to 330 ms more, and 0.6% were refused. The window now grows with the gap.

### The copy

| 488 patches of 36 by 36, with cold caches | ms | Kept |
|---|---|---|
| Reading alone, which is the limit | 0.55 | |
| Streaming stores of 16 bytes, as before | 0.65 | Where there is no AVX2 |
| Of 32 bytes | 0.57 | Yes |
| Of 64 bytes | 0.54 | No: a third version for 5% |
| Comparing a static field with its copy, as before | 1.02 | |
| A digest of it, in vectors | 0.63 | Yes |
| A copy with its digest, after an edit | 0.78 | Yes |

A stack's spare rows, which are a tenth of Saltmarsh's, are no longer copied. Simply copying a static field would be as quick as its digest, but would keep three copies of it.

### Choosing the lane

- Frames ended when the last second had been over the target, and the ranks were then wary for two minutes. They now end when [the queries' account](one-account.md) is a quarter of its credit in debt, and still sinking.
  In the simulator, a host that turns 2.2 times slower for 4 s used to end them, and no longer does.
- Frames that take under a quarter of the budget begin without first measuring a new load.
- An agent's answers are predicted to take nine tenths of what the ranks' do.

## Monitors

Forty users' gauges, fluxes and alarms took a rank 0.86 ms a step on Far, and the busiest 1.85. Five tracks took 0.62, of which [the floor](tracks.md#the-floor-and-one-pass) is 0.3.

| Change, added in turn | A rank's records, ms: mean; most | The monitors' share, % |
|---|---|---|
| None | 0.86; 1.85 | 2.1 |
| A line's cells are found once for all the fields of an expression, and points elsewhere are skipped sooner | 0.64; 1.08 | 1.5 |
| A flux along an axis reads only the component that crosses it | 0.66; 1.29, on a slower run | 1.6 |

The last gained nothing that we could see in time, but it halves the fluxes' samples. Those had been most of the monitors' 470 kB a step, which go to every gateway.

## What stands in the way

These runs have the default budget, and all of the changes. The host was at times so busy that the same step took twice as long, so we have no three like runs of any case.

| Case | Step, ms | Lane | Served, % | p99, ms | Status, % |
|---|---|---|---|---|---|
| Apart, after the load's first 12 s | 1,040 | Frames | 100 | 182 | 4.6 |
| The same with less work, on a starved host | 1,058 | Boundary | 100 | **1,589** | 4.7 |
| The same again, on a host that was starved more | 1,593 | Frames, then boundary | **98** | | **6.9** |
| Apart, before the last two changes | 591 | Boundary | 100 | **817** | 3.2 |
| Far, with forty users' monitors | 380 | Boundary | **62** | | 4.5, of which monitors 1.7 |
| The same on a slower host, twice, before the last change | 368; 417 | Boundary | **20; 43** | | 5.0; 6.2 |
| Apart at its usual work, on a starved host, four times | 212 to 395 | Boundary | **53 to 97** | | 4.4 to 7.0 |

A new load's first three steps or so are answered at the boundary, so a short run's p99 is that of the boundary lane.

**The monitors' target is missed because the standard load leaves them too little.** It takes 3.2 to 4.3 points by itself, and the tracks' floor is 0.4 more. The monitors take 1.5 to 1.7.

**At short steps the slowest queries just miss one boundary, and then wait through a long step.** In a run with steps of 150 to 395 ms that the budget did not hold back, they came 35 ms before a boundary,
waited 384 for the next, and left the gateway 49 after it. Their clients' p99 was 495 ms, which is just the longest step and 100 ms. The longer waits that we traced were in runs whose status was 4.4 or more, where the budget shared boundaries or held queries back.

**At 500 ms an ordinary solver's frames can't fit beside the standard load on this host.** Four ranks must read 81 MB of the four fields that are asked about, which takes a core 8 to 9 ms at best, or 1.7%.
The agents' kernels and sending take 1.9 to 2.1, and upkeep, reports and commands about 1. That is 4.7 with a perfect copy, and the real one takes 13 to 15 ms.

| Design that would copy less | Why it doesn't reach the p99 |
|---|---|
| Copying only the places that are read, or answering hot places ahead | A tenth of the queries span the domain, a fifth fall anywhere, and no region repeats |
| Leaving the fields of maxima to the boundary | A fifth of the queries would wait for it |
| A frame at every second step | Replies would be two steps old for some 40 ms of each 1,000 |
| Copying before the reduction, while quick ranks wait | The slowest core still copies all of its own |
| A thread in each rank that reads the solver's arrays, under the kernel's write marks | It needs no copy. But its kernels could not call into Python while the solver holds the interpreter's lock, and [marks miss writes by devices](private-arrays-in-place.md). This is the one left to try |

**A field that is read still has three copies.** Writing over the newest frame would save one. Every batch that arrived while the ranks copied would then be lost, which at six departures is one in about three steps, and would wait a second gap.
