# Steering from C, C++ and Fortran

## The problem

Most flood and AMR codes are compiled, and the library inside ranks is Python. A second implementation of the ballot, the frames and
the budget would have to keep the same promises and be tested as hard. So the binding starts Python inside the solver. The questions
were how thin the layer could be, and what it costs.

## Choices

Only the right-hand column was built. The others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Whose MPI | mpi4py, given the communicator's integer handle. It loads an MPI of its own choosing, and PyPI's MPICH has no Fortran, so a Fortran program would hold two | Four callbacks, compiled with the solver. The Fortran test runs on Debian's MPICH 4.0 while the environment holds PyPI's 5.0 |
| When to compile the shim | With the wheel. It could not then know which interpreter to start | In `livesteer config`, into a static library in the user's cache |
| Declarations | Structs, which would be written in C, Fortran and Python, and change with each new option | Numbers known only at run time are arguments, and the rest is a TOML table of Python's own keywords. `unit` and `time_unit` arrived later, and needed no change |
| Handles | Pointers, which dangle after `delete` | Names, and one run for each process |
| Fortran arrays | Contiguous dummy arguments, for which a compiler may pass a copy that is gone by the next boundary | Pointer dummies, so the array must be a `target`. Strides come from the addresses of neighbouring elements |

Python must not change its host. The shim swaps in the default floating-point environment for each call and the solver's for each
callback, and leaves the locale and Ctrl-C alone. It does ignore SIGPIPE, as Python would, since a dead agent must not end a rank.

Freed memory is the new hazard: Python can't keep a C array alive. A new layout therefore unbinds every field. The C++ test makes
each old array unreadable at once, in both lanes, so a late look would crash it.

## Cost

On a shared AMD EPYC virtual machine, unsteered, with warm caches:

| What | Cost |
|---|---|
| Starting Python and attaching | 280 ms, and 41 MB resident |
| The emptiest call | 0.44 µs |
| Reading a parameter | 1.2 µs |
| `agree`, `apply` and `publish` | 12.0 µs, against 6.6 from Python |
| A layout of 1,000 patches, and one field bound by a pointer for each | 1,950 µs with a buffer for each patch; 913 with one that spans them all |

The first measure of overhead alternated whole runs, bare and steered. On a busy machine it was useless: five rounds of one case
ranged from -25 to +30%. Until f1502234, `experiments/embedding/overhead.py` divided each run's step time by the CPU time of the solver's own
code in that run. Its rounds agree within two points, but it misses harm to the solver's cache. Its clock reads are counted
against the library, which matters at the shortest steps. docs/performance.md has the results.

Watched runs came out above 5%. The grant did not see the shim, the reading of parameters, or binding after a regrid. It now does: see [short-steps](short-steps.md).

## What the tests found

- With steps of 1 to 2 ms, two of seven runs of the C example refused a lone query for a whole minute: frames and ballots had taken
  the entire grant. The budget was changed to thin out frames first, and the test was not.
- With ratios that differ by level, the Python client could not unpack a window.
- A mismatch of layouts looked like a stale answer, and was the example's fault. It measured a tile's distance from its middle cell,
  which moves when the tile is refined, so a tile at the threshold flickered between levels.
