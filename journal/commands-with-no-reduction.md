# Commands with no reduction

Vouching has since been [removed](vouching-removed.md), and commands now [ride the solver's reduction](riding-the-reduction.md).

**The problem.** On four real machines with 128 ranks, four commands a second took [about 2% of the step](budget-on-real-links.md), and 3.1% in a later run. Each took a reduction, which lasts milliseconds there.

| Collectives | Before | Now | Now, if the solver vouches |
|---|---|---|---|
| A parameter's set | 1 | 0 | 0 |
| A stock write to a mesh | 1 | 1 | 0, and 1 for a batch of over 32 |
| A reaction | 1 | 1 | 0 |
| Saltmarsh's `refine` that rides a regrid | 3 | 2 | 1 |

The first command of each kind in an attempt still votes. On the same machines, status then gave commands 0.65% in an ordinary run and 1.5% in a tuned one. That commit had a cheaper boundary too.

## Which facts come before the write

Only one: that every rank can take it. Whether it was applied, partial or missed is needed afterwards, by three parties.

- **A gateway that hears every node** adds up the receipts, and needs no word from the ranks together.
- **One that doesn't** needs their decision. That rides the next ballot, in 32 words of the news that follows a batch anyway.
- **A checkpoint** may come before that ballot, and one rank may take it alone.

A parameter's set has neither kind. All ranks hold one declaration, so a number or a text ends alike on each.

For a field, the first fact comes from the solver's own functions, which can fail at any call. All or none then takes a reduction between that call and the next step, or else the end of the job.

| Option | Result |
|---|---|
| Check in `agree`, and vote in that ballot | A solver that asks `looking` has a stale layout then, and a rank learns of a carried entry only from the ballot. Not built |
| Check at one boundary, and write at the next | It is a step later, and proves nothing about the second boundary. Not built |
| Only the ranks that hold the region wait | They hold up the step, and MPI makes no progress while the others compute. Not built |
| Trust any field that has once taken a write | A documented rejection would become the end of a job, which a client could cause. Not built |
| A checkpoint says "it ran, somehow" | If the log lacks the outcome, `partial` is lost for good. Not built |
| **The solver states both:** its writes don't fail, and its checkpoints are collective | Chosen, as `vouch_for_writes`. It costs one line |

A field is trusted only once a voted write has reached it, so a read-only array is as a rule still a rejection. Ranks that write still check. One that fails writes no receipt and joins no checkpoint, so nothing is saved.
Saved commands are repeated with votes. The started reduction of [sharing fates](commands-fates.md) is gone.

It also closed a hole. In a batch, only the first write to a field was voted, so a later one whose `on_edit` raised was `failed` and half applied. Each such write now votes first, for the same count of reductions.

500 generated programs passed, with 1,961 attempts. Three seeds in four vouch, unless their hooks are meant to fail.

## A rank's time

`python -m experiments.speed.commands` gives CPU µs for each command, with cold caches and free reductions. These are single runs on a busy machine.

| Commands in a step | 1 | 5 | 50 |
|---|---|---|---|
| A parameter | 246, now 364 | 64, now 77 | 19, now 19 |
| An `add` to one patch | 526, now 344 | 171, now 115 | 89, now 46 |
| An `add` to 25 patches | 828, now 424 | 420, now 130 | 296, now 70 |

The parameter gains only its reduction. The last row is mostly the native loop, since a box cuts patches in nine ways, and NumPy took several calls for each. Limits and rounding stay in Python, which takes over whenever the cells' range doesn't rule them out.

`python -m experiments.speed.write_rates 200 400` runs Saltmarsh on two MPI ranks, so each holds half of the writes. The host's load moved steps between 20 and 67 ms.

| Writes a second | Served before | Served now | Status now |
|---|---|---|---|
| 200 | 42% | 100% in 18 runs of 19, and 98.5% | 3.7 to 5.1% |
| 400 | | 69 to 100% | 4.0 to 5.1% |
| 1,000 | 6% | 17% | 4.3% |

**So 200 is at the edge, and 2,000 is missed tenfold.** In three of the runs that served all 200, the p99 of acks was 0.8 to 2.5 s.
A step with commands has a fixed cost of roughly 0.5 ms: 160 µs to take entries from the mailbox, 170 for the ballot's news, and the rest in `apply` and `publish`. Each write adds about 50.
None of it is one hot spot. It is cold Python, so only a native path from the mailbox to the receipt would reach the aim.

## The gap between batches

It applies only while commands are over their rate. Three alternating pairs:

| | A gap of 50 ms | None |
|---|---|---|
| Commands' share at 200 a second, % | 3.0, 2.7, 2.7 | 3.3, 3.1, 3.1 |
| Served at 400 a second, % | 86, 79, 76 | 94, 100, 87 |

At 25 ms it buys nothing. At steps of a few ms the fixed cost would take the whole budget, so some gap must stay. That case is reckoned, not measured.

## Slow acks are the disk's

Acks had a p99 of 28 to 52 ms at 100 ms steps. The guesses were a wait for credit, and a gateway busy with a boundary's answers. Two runs with four ranks on a core gave 47 and 38.
The slowest acks had waited under 1 ms for credit, and the rest for the log, whose slowest append took 60 ms. With the run's folder in memory the p99 was 12 ms, while a bare loop of 1 kB syncs on the same shared disk had a median of 0.7 ms and a p99 of 46.

At 200 a second there was a second cause. Writes to a static field were paced like handlers, to eight times the last batch. Once they have been timed, credit alone now paces them.

## Schedules and scatters

Each schedule took one or two reductions, and each change read all that were waiting. They are now kept sorted, and a batch shares two reductions if model times are involved.
Loading and cancelling 1,000 took 2.0 and 2.2 s on two ranks, and now takes 1.5 to 1.8 and 1.5. The 9 s that had been seen did not show at this size.

A scatter's mean is now one native pass along each axis. For a million cells, an array of 100² takes 35 ms, from 56, and one of 4,000² takes 128, from 313. Sampling takes 6 to 17. The rest is Python for each patch.
