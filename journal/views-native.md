# Kernels that a rank can use

**Problem.** Ranks were to answer stock views at the boundary, with caches that the stencil has just emptied. The Numba
kernels took 17 s to compile on each machine, needed a writable cache and 45 MB, and were driven by Python for each
question, field and part. Through the batch interface, a rank that no question touched still paid 330 microseconds a step.
The aims were 30 for such a rank, and 150 for the busiest.

## Choice

One C extension, built when the package is installed, with one call for a batch. It reads arrays through the buffer
protocol, so it needs no NumPy headers, and it compiles in 3 s. I did not build a Cython version: nearly all the code
is pointer loops, which would have read the same there, behind one more tool. The price is that installing now needs a
C compiler, and that about 3,000 lines are outside Python's safety. A test feeds damaged questions and answers to every
kernel. It and the other in-process view tests ran clean under AddressSanitizer and UBSan, with 36,000 damaged messages for each of two meshes.

Planning, finishing, and every rule about rounds and proofs stay in Python. So do derived fields: kernels gather the inputs,
and call the simulation's function.

## Figures

`python -m experiments.views.boundary`: 7,700 patches of 32x32 on 16 ranks, ten of the benchmark's questions a step, a
regrid at every fourth, and a pass over 64 MB before each rank answers. Median microseconds of 120 steps, on a 32-core EPYC
at a load near 20. Both commits ran at the same time, on cores of their own. Other runs of the first row read 220 to 250.

| | Numba (b43a9ab) | C |
|---|---|---|
| The busiest rank | 613 | 262 |
| The same with warm caches | 306 | 149 |
| With scattered ownership | 952 | 263 |
| With lists of patches | 7,186 | 442 |
| With no bounds on speed | 1,633 | 772 |
| A rank that no question touches; after a regrid | 331; 408 | 40; 55 |
| Joining four ranks' answers | 87 | 19 |
| Merging four nodes' answers | 225 | 73 |
| Planning and packing a window; finishing it | 22; 21 | 29; 10 |
| Planning and packing a maximum; finishing it | 15; 20 | 24; 35 |
| Unpacking a window in the client | 178 | 57 |

**Both aims were missed.** Of the busiest rank's 220 microseconds in a quieter run, about 100 went on 150 kB of windows,
and 57 on the step's first maximum, against 8 on all later ones: that is NumPy's first call with cold caches. An untouched
rank takes 4 warm, so its 40 are misses in Python's own code. Planning got dearer, since the gateway now packs what nodes used to work out.

## What I tried on windows

I expected the copies of a growing output buffer to matter. Writing straight into the outbox changed nothing that I could
measure (282 against 276 and 285), and was kept only because it saves the later copy into shared memory.

| Prefetching | Windows' microseconds a step on the busiest rank, two runs |
|---|---|
| None | 171, 174 |
| The next patch's rows | 105, 99 |
| The next patch's place in the output | 181, 193 |
| Both | 109, 116 |
| Four patches ahead, in noisier runs where one ahead took 108 and 133 | 108, 136 |
| One ahead, into the outer caches only, in those runs | 175, 163 |

## The form of a window

A node used to send a bitmap over a rectangle of each layer, which is wasteful when one rank of 32 holds a few scattered
samples. Now each patch gives a rectangle, and rectangles that follow each other are joined if they share a side. Along a
space-filling curve they collapse into a few. An agent or a station then only puts parts end to end.
`python -m experiments.views.wide`, for 2 million patches on 4,096 ranks, kB from all nodes:

| Window | Bitmaps | Rectangles |
|---|---|---|
| Whole domain, curve | 775 | 622 |
| A tenth of the width, curve | 527 | 517 |
| Whole domain, scattered | 25,946 | 1,221 |
| A tenth of the width, scattered | 14,991 | 793 |

The bitmaps here are each rank's own, as the boundary lane would have sent them. My first version checked for overlap by
walking every part in Python, which cost the gateway 1.5 ms at this size. The records' areas say the same, and it takes 0.06.

## Maxima with no bounds

A full scan of one rank's 8 MB for `speed` takes 1.5 to 1.8 ms, and of a stored field's 4 MB 0.4. Most of the difference is the
function's four passes in NumPy. Chunks of 4,096 to 32,768 cells were within the noise of each other. I meant to share one call
of the function between a batch's questions, but a later maximum costs only about 15 microseconds in all, so each has its own.

Large patches are summarised in tiles of 4,096 cells, so a solver with one patch a rank shares a scan too. At first four maxima
of a rising field still read it 2.1 times, because tiles on a region's edge came up before the best whole one. Recalling the
known tiles first brought that under 1.2. Summaries of static fields are no longer kept from step to step: live arrays
have no version to compare.

## Exact integers

A value is carried as two doubles, the nearest one and the rest, which holds any 64-bit integer. Sums already travelled that
way, so one comparison and one addition serve every type. Windows and lines of 64-bit integers keep their type. Giving floats
until a value fails to fit would have broken fewer programs, but would make a reply's type depend on its data.
