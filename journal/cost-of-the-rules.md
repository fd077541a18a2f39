# What the rules against losses added to an ordinary step

The fixes after release f1502234 were meant to cost an ordinary step, query or command nothing. On a quiet machine, six alternate runs of `bench apart` said otherwise. They had four ranks on each core and steps of 400 ms.

| In the status | f1502234 | With the fixes |
|---|---|---|
| `upkeep` | 0.3 to 0.4% | 0.4 to 0.5% |
| `upkeep`, with `turns-control` | 0.3 to 0.5% | 0.7 to 0.9% |
| `answers` | | about 0.2 points more |
| `commands`, with `--collective-ms 20 --noisy` | 5.8 to 6.8% | 7.4 to 7.7% |
| An agent's memory | | 5 MB more |

We found one cause that matters, and removed three quarters of its cost. We could not reproduce the rise in `commands`, or most of that in memory. All figures below are from a busy machine, so we counted where we could. The quiet runs have not been repeated for this entry.

## The count

We ran cProfile over 50 boundaries of one Saltmarsh rank, with steps of about 400 ms, 100 queries a second, and the same 72 commands.

| Function calls | f1502234 | With the fixes | Now |
|---|---|---|---|
| Lent arrays | 53,968 | 63,834 | 55,825 |
| The solver's own arrays | 51,936 | 62,054 | 53,951 |

With lent arrays, the release and the fixes both made 91 reductions.

## The cause: the look at the memory limit

A rank that holds frames [looks at the job's memory](memory-limit.md) every 2 s. Under the profiler, eight looks took 33 ms, and the next largest addition took 1.2 ms. The look is made while a boundary shows its state, so its time goes to whatever that boundary serves. That is why it appeared in `answers` as well as in `upkeep`.

We timed a look by the thread's CPU clock, with emptied caches, as a median of 41. The folder had 30 files, and the process was in three nested control groups of version 1, none with a limit.

| Change, by itself | A look | Gain |
|---|---|---|
| None | 1,110 us | |
| Keep the groups' paths, read each file with one call, and pick three lines out of `memory.stat` | 570 us | 540 us |
| Pass over a group of version 1 that has no limit, as was already done for version 2 | 780 us | 330 us |
| Weigh the folder only if less than a tenth of some limit is left, and otherwise read only the claims | 800 us | 310 us |
| All three | 260 us | 850 us |

With four ranks on a core, that works out as a fall from 0.22% of the core to 0.05%. A group that has a limit needs two more reads, of about 170 us together. The result of a look is the same: a seeded test compares it with the earlier formula. The process's groups and their limits are still read at each look, since a scheduler may change either.

What remains is the price of the rule. These ways to cut it further were not built:

| Option | Why not |
|---|---|
| Look less often | Frames would give way later to a solver that grows |
| Let the agent look once for the node | It may be dead, or in another control group than the ranks |
| Keep the files open | It takes several more of the solver's descriptors in each rank |
| Read `/proc/meminfo` without psutil | It gains 80 us, and we would have to maintain what psutil does |

## The other suspects

Times are under the profiler, which makes short functions look several times slower than they are.

| Suspect | What we found | Outcome |
|---|---|---|
| Asking whether a command runs a reaction, for the batch's clock | 26 us for each question | It now builds no lists, and takes 10 us |
| What is noted at each `looking` for the last step | 3 calls and about 20 us a step | Kept. No step is known in advance not to be the last |
| Handlers' timings, for the price of schedules | 1 call and 5 us a command | Kept |
| Drafts and bindings for `editing` | 1 more call for each edit. Only a field with a setter gets a draft | Kept |
| Actions' time in the accounts' votes | By reading: one more number in a vote that is cast once a period, and no further collective | Kept |
| The agent's scan and `other_release` | By reading: one `readlink` for each scan. `other_release` runs only while the node has no ranks | Kept. In three pairs of runs an agent took 152 to 180 us a query, against 157 to 191 |

`bench boundary` can't tell the release from today's code on this machine. These are the medians of two runs of each, in microseconds:

| | Lent frame | Ballot only | Answers | A command |
|---|---|---|---|---|
| f1502234 | 405, 387 | 95, 97 | 360, 502 | 732, 900 |
| Now | 432, 365 | 128, 90 | 355, 379 | 527, 682 |

## Commands with slow collectives

The look can explain 0.2 points at most. We guessed that the rest came from [cutting a batch's receipts so that they add up to its time](fewer-options.md), since smaller receipts might let gateways admit more. The seeded simulator doesn't bear that out. It had collectives of 20 ms, steps of 400 ms, four ranks on each core, three gateways and 4 commands a second. These are means over six seeds of 90 s:

| | `commands` | Its range | Commands served |
|---|---|---|---|
| f1502234 | 4.9% | 4.6 to 5.3 | 31% |
| Now | 4.6% | 4.3 to 5.2 | 32% |
| Now, with each receipt cut as in the release | 4.7% | 4.3 to 5.2 | 33% |

We also ran one pair of `bench apart --collective-ms 20` at the same time, with one seed and without `--noisy`. Both served every query. The release added 0.58 collectives to a step, was charged 6.7% for commands and refused 21 of them. Today's code added 0.59, was charged 5.3% and refused 33. So one run can differ by over a point either way, and commands need no more collectives than before. Whether `--noisy` brings out a real difference is still open.

Four such runs at once on eight cores overloaded the load's senders, and showed nothing.

## An agent's memory

An agent starts with 37.0 MB of its own, against 35.9 to 36.0. It imports 18 more modules, of which 15 belong to the log and come through `log/home.py`. They cost a step nothing, and we left them.

The rest is the heap's high-water mark, which an agent keeps on purpose so that replies don't fault their pages in again. Under one load it grew by 9 and 15 MB in the release's two agents, and by 6 and 10 MB in today's. In three pairs of runs the peak was 56, 67 and 69 MB for the release, and 67, 63 and 71 MB with the fixes.

## Service on Apart

These are `python -m bench apart --work 2`, with 60 s of turns, on a virtual machine with 32 AMD EPYC cores. The two commits ran alternately, with the two rates side by side on 16 cores each. The host's speed varied, which the step shows.

| Pair | Step, ms: f1502234, 25341b0a | Served of 400 a second, % | Served a second, of 800 |
|---|---|---|---|
| 1, with cores kept back by the host | 191, 173 | 32, 50 | 219, 223 |
| 2 | 141, 150 | 88, 81 | 389, 348 |
| 3 | 142, 143 | 83, 77 | 386, 380 |
| 4 | 108, 146 | 100, 72 | 553, 379 |

In the two pairs with like steps, the rules serve 2 to 10% less. `upkeep` still reads about 0.1 points higher. So it has not been shown that Apart serves no less, and it probably serves a little less.
Before the look at the memory limit was made cheaper, three pairs served 67, 77 and 92% at f1502234, against 61, 87 and 73%.
