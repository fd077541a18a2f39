# Answering with cold caches

This describes the Numba kernels, and its experiments run at commit 61162b4. `views-native.md` says what replaced them.

**Problem.** An agent on its ranks' cores gets a few percent of one, and wakes with caches that the stencil has emptied.
At the standard load on the Desk size it took 4 to 8% of a core. `perf` put 46% of that in the interpreter, 18% in the
kernel and 17% in compiled views. No Python function stood out: cold, each distinct call costs a few microseconds.

## Figures

`python -m experiments.views.cold`, with and without `batch=8`: real frames and the benchmark's queries, a pass over
64 MB before each batch, no sockets. Microseconds of CPU, medians of three runs in turn (of two for batches), on a
32-core EPYC at a load near 15. Before is b81dfb5.

| | Desk node: 4 ranks, 1,925 patches | Full node: 4 ranks, 2,000 patches | 32 ranks, 12,876 patches |
|---|---|---|---|
| A frame's summary | 234 → 90 | 238 → 96 | 1,012 → 271 |
| The same after a regrid | 754 → 453 | 732 → 475 | 2,437 → 1,699 |
| Probe | 97 → 60 | 89 → 71 | 200 → 81 |
| Line | 148 → 81 | 120 → 81 | 277 → 128 |
| Window | 243 → 151 | 264 → 163 | 608 → 393 |
| Maximum of speed | 273 → 187 | 185 → 143 | 576 → 257 |
| Layout | 145 → 88 | 270 → 113 | 350 → 250 |
| All of a frame, one query a batch | 2,453 → 1,473 | 17,175 → 10,334 | 6,030 → 3,294 |
| All of a frame, eight a batch | 1,483 → 992 | 8,870 → 5,162 | 4,512 → 2,504 |

**The aim of half was missed, and a whole agent gains less.** With sockets (`python -m experiments.views.live`, on cores
that other work shared) the mean of four agents went from 4.9, 5.1 and 5.4% to 4.4, 4.1 and 4.6%. On a busy node a batch
now costs about 140 microseconds to wake for, read and send, of which the send is 45, and an answer about 85. Most batches
held one query. So larger batches are the next gain, and not quicker views.

## What changed

- **Headers.** What a header says of tables is compared still encoded, and frames share one inventory until that changes.
  A kernel finds a field in all ranks' headers at once, and another confirms their generations.
- **Sampling.** A probe, line or window is one kernel call, which returns the bytes to send. A derived field runs it once
  for each input.
- **Maxima.** Only the patches of the three likeliest groups get jobs, unless their best is below the others' bounds.
  With bounds that are 20% too high this loses: 237 against 205 microseconds, warm (`python -m experiments.views.maximum`).
- **Layouts.** A node's first row carries its total. So the second round goes only to nodes that have rows for it, and
  their totals prove it whole. The gateway's first round costs about 100 microseconds more.
- **Calls** skip Numba's dispatcher, for about 6%. The tests of views go through it, so types are still checked.
- **Compiling** takes about 17 s, up from 13, and an agent leaves it to a child: 86 MB private, where it kept 170.

## What did not pay

| Tried | Result |
|---|---|
| Huge pages for the agent's heap | 0 to 15% in three noisy pairs, and forked agents would stop sharing pages |
| A kernel prefetching its own code | About 2% |
| Queueing a window's reads cell by cell, not row by row | 61 against 38 microseconds, warm, on a Desk node |
| Reading only the likeliest whole patch first | Within the noise with exact bounds, and 9% slower with loose ones |
| Headers picked apart lazily in Python | A frame's pieces and first field still took 362 microseconds on 32 ranks; with the kernel, 176 |

I expected page faults and copies of windows to matter. They were 0.3% and 2% of the profile.
