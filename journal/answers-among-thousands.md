# What queries cost a rank that is one of thousands

## The problem

Among 4,096 ranks, the standard load brings a typical rank 100 questions in a step of 250 ms. About 92 miss it, and the rest are about the whole domain: four windows, a layout or two, and a few maxima.
The kernels, the misses, and fetching arrays and bounds took a quarter of what steering cost that rank. A model estimated their limit at 52 µs, and the aim was a third of their cost.

**They fell by a sixth to a quarter, so the aim was missed.** What is left is spread thin, and is listed at the end.

## The instrument

`experiments/speed/answering_wide.py` gives four ranks one square of a wide mesh, and empties the caches before each answers through a real board. It times declaring the layout and the bounds, and the lane.
Each comparison below is of source trees that took strict turns on one core, a rank at a time, on a busy machine. Figures are the mean of two cores, in µs of CPU time for a rank and step, without the slowest 1%. Compare them only within a row.

Its digest of the answers stayed the same, with one exception in about 60,000 answers. An extreme's tally counts the cells that were read, of which only zero or not matters, and an audit had saved it some.

Our first comparisons merely ran the trees at once. They read 269 to 221 for the first five changes, which the turns read as 226 to 191. A tree that had started late also seemed a fifth faster, since it had the caches to itself at the end.

## Each change by itself

| Change | Before | After |
|---|---|---|
| A window finds the cells of only those samples that lie in the rank's bounds. It cuts those bounds into 64 strips along each axis, and passes over patches whose strips hold no sample | 226 | 218 |
| A straight line that passes the rank by is a miss | 218 | 213 |
| A whole layout's answer lasts as long as the table, which is until the next regrid | 213 | 205 |
| So do the table's area and fingerprint, and a maximum opens its bounds once, not for each patch | 205 | 197 |
| Small pieces of scratch memory come from blocks that are in the cache, and so does each gateway's copy of its questions | 197 | 191 |
| An audit of bounds reads through the query's own pieces, and builds no table. The two cores gained 11 and 4, and a looser run nothing | 199 | 192 |
| Fewer Python functions in `set_layout`, and in the first fetch after it. This is the time to declare; the fetch gained 2, which is within the noise | 25 | 21 |
| The table keeps each patch's strips. One core gained 8 and the other lost 2 | 170 | 167 |
| The same, at steps of 1 s | 278 | 268 |
| The same, on the hot rank | 525 | 505 |

| All of them, declaring included | Before | After |
|---|---|---|
| A typical rank of 488 patches, at 250 ms; two runs | 208; 198 | 171; 159 |
| The same at 1 s | 385 | 286 |
| A rank of 8 patches | 146 | 115 |
| A rank of 5,000 patches | 469 | 368 |
| The rank that most queries reach | 561 | 504 |
| A quarter of the whole mesh, with 35 questions a step | 430 | 422 |
| The same with 5,000 patches and 10 questions | 486 | 476 |

On real processes, four ranks on one core got the load of 4,096, beside release 0.3.0 in the same minute. These figures include their timers, and each is one run.

| | 0.3.0, 237 ms | Now, 229 ms | 0.3.0, 975 ms | Now, 984 ms |
|---|---|---|---|---|
| Kernels and misses | 119 | 91 | 280 | 195 |
| Arrays and tables | 37 | 35 | 51 | 45 |
| Bounds, with the solver's function and the audit | 37 | 35 | 87 | 72 |

The changes add 118 lines of C. A table can now keep 16 bytes a patch for a plane's strips, and eight layouts of 64 kB at most.

**Whether it is right.** Eight bugs were planted, one at a time, in the strips, the staggered samples, the slots, the test of lines, both kinds of kept answer, the kept area and the fit of arrays. `tests/views/test_compact_ranks.py` caught six, and `tests/rank/objects/test_live.py` and `tests/views/grids` one each.

## What lost

| Tried | Result |
|---|---|
| Prefetching the whole table at a boundary's first hit | 221 against 221 |
| Link-time optimisation; `-fno-plt`; `-O2` | 191, 188 and 198, against 191 |
| Warming all of the kernels' machine code, outside the timed part | 157 against 170. That is a ceiling, since doing it costs a few µs and needs the code sorted by heat. Not built |
| Warming the C library likewise | No gain |
| Calling the solver's getters with no check, clock or memory of their answers | 173 against 190. That is the ceiling for reading arrays directly from C, which would need a second copy of those rules. Not built |
| The same for bounds, with no audit | 164 against 173. It gives up a guarantee |
| Keeping the checks, but with one function fewer for each array and for the bounds, and one record for each field | 247 against 247 |
| That, with the wrapper of the native call and `LiveMesh.at` written into the lane | 242 against 247. It repeats their logic for 2% |

We did not leave out the records of misses, which are 25 bytes each. A gateway learns from them that the object exists, and an agent already drops the copies before it sorts them.

## Wrong guesses

- **That misses were only box tests.** A line's reach is the whole domain, so all 20 lines of a step were opened, timed by a system call, and only then found to miss.
- **That a window waited for the cold table.** With warm caches it still took 3 µs of its 4, in shifts for each patch. That is why prefetching gained nothing.
- **That identical questions were not yet shared.** Within a boundary they were. The gain was in sharing them between boundaries, which only the layout allows.
- **That the guards of right answers had made fetching dear.** Before these changes it took 32 µs, beside 39 for release 0.3.0.

## What stands in the way

This is the typical rank at 250 ms, from the ceilings above and from cycle counts at each C function's entry and exit. The counts slow the code, so the figures are rough.

| Part | Share |
|---|---|
| Four windows: finding their patches, and a walk of the page tables for nearly every one of their 60 samples | A fifth |
| The maximum: ranking 488 bounds, reading the best patch, and the audit's megabyte a second for each core | A fifth |
| Checking, timing and remembering what three getters and the bounds' function give | An eighth |
| The solver's own function for its bounds, which is cold NumPy | A tenth |
| Copying 18 kB of questions from the board, and the misses | A tenth |
| A new table and its layout, every fourth step | A tenth |
| Eighteen readings of the CPU clock, which bill the questions | A twentieth |
| Entering the lane, and opening fields | The rest |

A rank of 8 patches still pays two thirds of what one of 488 does. So most of the cost is in running cold code once for each kind of question, and a rank can save that only by answering at fewer boundaries.
[Answering inside the reduction](answers-in-the-wait.md#a-second-look-under-mpi) hides none of it under MPI.
