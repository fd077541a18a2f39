# Every write takes its reduction

**The problem.** `vouch_for_writes` [spared writes their reduction](commands-with-no-reduction.md), on the solver's word. After it, a client's write to an array that no longer fitted [ended the job](bugs/bug-946-a-write-ends-a-job-that-vouched.md),
and a checkpoint on one rank [hung it](bugs/bug-532-lone-checkpoint-after-vouching.md). The tutorial made the call.

| Option | Result |
|---|---|
| A lone checkpoint saves open fates as undecided | It cures the hang. But if the job then dies, no attempt ever learns whether the write was `partial`. Not built |
| Start a reduction of the fates in `apply`, for which a checkpoint waits | It cures the hang only if the other ranks wait inside MPI. Not built |
| A rank that can't write goes on, and the outcome is `failed` | The job lives, with the write on some ranks only. A resume can't repeat that, and so stops. Not built |
| Check in the ballot that each field can be written | The solver may set a layout between `agree` and `apply`. Not built |
| **Remove the call** | Chosen |

None of the first four lets all ranks reject a write. A rank learns that it can't write only inside `apply`, and the others must hear of that before they leave it. That is the reduction.

## What it costs

Saltmarsh ran on two nodes of three cores each, with 100 ms steps, 40 clients and four commands a second. There were three alternating runs of each, on a machine that others were using.

| Case | Served with it, % | Without | Charged to commands with it, % | Without |
|---|---|---|---|---|
| 24 ranks, private arrays, 400 queries a second | 94.8, 100, 100 | 100, 95.0, 100 | 0.57, 0.53, 0.53 | 0.97, 2.36, 0.80 |
| The same at 200 | 100 | 100 | 0.40, 0.33, 0.42 | 0.64, 1.07, 0.43 |
| 18 ranks, lent arrays, 400 | 100 | 100 | 0.61, 0.77, 0.69 | 1.06, 1.08, 0.98 |
| The same at 200 | | | 0.43, 0.47, 0.49 | 0.57, 0.77, 0.51 |

The 2.36 came while the host was noisy. In the first row, the p99 of served queries was 937, 493 and 652 ms with it, and 501, 885 and 308 without.
So queries lose 0.3 to 0.4 of their four points or so. With 128 ranks on four machines and Saltmarsh's own sockets, commands took 2 to 3.1% before vouching was built and 0.65 to 1.5% after. That was not measured again.

## What went, and what stayed

The ballot loses 32 words, and no receipt is amended after it is written. The call raises, with the cure, since one that did nothing would seem to do something.

A solver that vouched also got its tracks inside its checkpoint, and not in files that a lost machine takes with it. Removing the call would have taken that away, so `checkpoint(together=True)` keeps it. Saltmarsh passes that.

## Measured again, with the budget's other fixes

The standard load ran at four ranks a core on eight cores of a busy machine, in three alternating pairs. At 8f56213c commands were charged 0.7 points, and 91, 89 and 59% of the queries were served.
At 15bcfa7f they were charged 1.6 to 2.0, and 72, 69 and 78% were served. Other changes lie between those commits, and were not measured apart.
