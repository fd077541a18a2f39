# A small command covers whole ranks

**The problem.** With 4,096 ranks, 4.25 to a core, status charged four commands a second 1.1 to 2.2% of 600 ms steps, and queries were refused.
We read that as 0.8 ms of every rank for each command, though nearly none holds its region.

That reading was wrong. A step waits for its busiest core. The standard load's boxes are 2 to 10% of the domain's width, which among two million patches is
roughly 800 to 20,000 of them. So every write covers all the cells of all the ranks on some cores. In a run of 16 ranks the same load touches a few dozen patches, and no benchmark had the other case.
The load `covering` now does.

## What a covered rank paid

Each row was measured by itself: CPU time on a rank of about 488 patches, after 100 MB of other work, on a busy machine.

| Cause | Cure | Before, ms | After |
|---|---|---|---|
| A rank's **first** write to a field checks that the solver's function doesn't undo it. It gathered and digested the rows three times | One digest in place, and the first row settles the rest if it has changed | 8.5, 9.8, 10.1 | 0.62, 0.65, 0.68 |
| A static field's tripwire cost a fault for each page, at the first write after a frame | `edit` lifts the wire. Timed with NumPy's add, which takes 0.24 with no wire | 1.45, 1.64 | 0.42, 0.53 |
| Two tuples for each patch, parsed in each pass, and a scalar loop | Packed cuts, lines joined end to end, vectors and prefetching. An `add`, five a step | 1.5, 2.3, 2.5 | 0.54, 0.74, 0.82 |
| | A `set` | 0.56, 0.63, 1.3 | 0.39, 0.44, 0.63 |
| Saltmarsh's `refine` made a mask of every cell | One cell settles all but the patches on the edge | 0.77, 1.19 | 0.33, 0.37 |

The `add` and the `set` include about 0.03 of the gain in the next section. Saltmarsh's `on_edit` was never worth a line of a profile.

The first row is 40 ms of a core. In a small run every rank has had its first write within seconds, and medians hide it.
Among 4,096, most commands are some rank's first for minutes. It showed only as 80 µs a step in a mean, in `experiments.speed.one_of_many`.

## What every rank pays

It is about 0.6 ms for each *step* that has commands, and 30 µs for each further command. `python -m experiments.speed.commands --account "add elsewhere"` lists it by function.
Before the change, one write that passed a rank by took 4,628 bytecodes in about 100 functions. These are rounded sums under the profiler, which nearly doubles the time:

| Part | µs |
|---|---|
| Taking the entry from the mailbox, and hashing it | 240 |
| Casting two ballots: one carries the entry, and the next its fate | 240 |
| Counting them, and amending the receipt | 140 |
| The boundary's bookkeeping and clocks | 230 |
| The batch, decoding and the choice of path | 170 |
| Finding that it holds nothing | 50 |
| The receipt, and waking the agent | 90 |

Entries are now packed into the ballot natively, its words are read in place, and receipts go straight into their ring. That left 4,281 bytecodes.
With both versions taking turns on one core, 663, 695 and 776 µs became 578, 591 and 617. **The limit of tens of µs is still missed tenfold** for a command that is alone in its step.

An agent with eight ranks and no station spent about 400 µs on each message of entries, and 100 on a command's receipts. Of the first, 150 was charging the time and changing cores, 110 asking for more, and 100 staging. Stations were not profiled.

## On real processes

`LIVESTEER_LANE=boundary python -m bench table --nodes 1 --ranks-per-node 8 --cores-per-node 2 --patches 3904 --patch-size 36 --work 4 --case ordinary --load covering:20 --load commands:20 --steady 12 --turns 0 --no-replay`,
with steps of 150 ms. The host kept back part of a core in two rounds of each three. Added time was not measured.

| Commands' share by status, % | Before | After |
|---|---|---|
| `covering`, 4 a second | 1.4, 1.1, 1.6 | 1.0, 1.0, 0.8 |
| `commands`, 20 a second | 2.9, 2.2, 2.7 | 2.2, 2.1, 1.7 |

Writes to a few patches gained nothing that showed. `python -m experiments.speed.write_rates 200 400 2000`, twice each in turn, at steps of 16 to 32 ms:

| Writes a second | Served before, % | After | Status after |
|---|---|---|---|
| 200 | 100, 100 | 100, 100 | 4.3, 4.4 |
| 400 | 77, 100 | 100, 90 | 4.9, 4.8 |
| 2,000 | 17, 24 | 29, 14 | 4.1, 4.1 |

## At full size, the charge did not fall

We expected the first writes to be most of the charge. But with all of this in place, 4,096 ranks were still charged 1.9 to 2.0% for commands, now at steps of 260 ms and on other machines.
Every rank was traced. These are medians over 38 steps that had 2.3 commands on average:

| CPU time in `apply`, ms | Median | p99 | p99.9 | Most |
|---|---|---|---|---|
| A rank | 0.30 | 1.4 | 3.5 | 7.8 |
| A core of four | 1.25 | | | 10.3 |

Three quarters of the worst core's time was one rank's, and such ranks kept recurring on the same few machines. That is a host taking the processor away, which the CPU clock counts, and not a write.
Runs of neighbouring ranks, which we take to be the covered ones, spent 2 to 5 ms on one command. That is up to twice what a first write takes here, and was not traced further.

Three of the attempt's first steps with commands held every rank for 19 to 99 ms, and no later one did. That fits the votes on the first command of each kind.

## Not kept

| Option | Why |
|---|---|
| The gateway says which ranks a write passes by | It doesn't know the layout of the step at which the write will apply, and the search is 4% of the cost |
| An `add` writes its patches in reverse, since the last that it read are still in the cache | 731 µs against 670. Prefetching the lines to be written gave 589 |
| An `add` checks and writes each patch in one pass | By a `set`'s 271 µs it would save 0.3 ms. But a write with no vote would then find its shortfall by a second set of rules. Not built |
| The ballot and the batch in C | It is the only way to tens of µs, since no function takes a twentieth of the time. It would move the protocol out of Python. Not built |

An `add` that meets a NaN or a limit still goes through NumPy. On one patch of 700 by 700 with one NaN it took 21 ms, against 0.5.
