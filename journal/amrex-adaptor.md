# An adaptor for AMReX

Most adaptive codes are built on AMReX, and Livesteer shipped nothing for it. A trial header had shown that its advection
tests could be steered, but it had no checkpoints, no `refine`, and no check of ghosts or faces. [The manual](../docs/how-to/amrex.md) has the result.

## Decisions

| Question | Chosen | The other way, and why it lost |
|---|---|---|
| A helper object, or a base class? | A base class with a member | With a helper, the owner must add a line to `ErrorEst`. Without that line `refine` is `applied` and does nothing. A base class can override `ManualTagsPlacement`, which few codes use |
| When does an `Amr` code's step end? | After `coarseTimeStep`, with its files put off until then | AMReX writes checkpoints inside that call, so they would lack the step's writes. Ending the step inside `checkPoint` is too early to know of a `stop_run` file, and so of the last step |
| Who closes? | The last step | A base class's destructor runs after the solver's MultiFabs are gone |
| Which fields are writable? | Those named with a call of their own | Searching the options for `writable = true` misses `low = 0`, and such a write would not be averaged down |
| When are levels made to agree? | In a reaction, one for each field | After `end_step`, the shown step and the time step would both come from unaveraged data. The price is the reaction's collectives at each write |
| How long does `refine` last? | Some steps from the next regrid of level 0 | For one regrid only, a region never gets two levels, since AMReX adds one at a time |
| A restart whose input was edited | The input wins, and otherwise the checkpoint | If the checkpoint always won, adding the adaptor would silently stop `cfl=0.5` from working at a restart, even unsteered |
| Writes to periodic faces | Refused at the start | `OverrideSync` picks one copy, and would drop an acknowledged write to the other |
| What can't be served | Refused only in a steered or checked run | One program often runs both RZ and Cartesian cases |

The first version learnt whether the run was steered by seeing whether its binder was called. A rank with no patches
calls no binder, so it took a steered run for an unsteered one, and showed an empty mesh. `livesteer_steered` now says.

`amrex::Abort` lost its message under MPICH's `mpiexec`, so refusals end the program through `livesteer_must`.

## What was checked

conda-forge's AMReX 26.10 needs the CMake package `vir-simd`, which could not be installed. So the tests use 24.09, with no MPI.
The same five tests passed against 27.01, built from source in 2-D with assertions, on three ranks of MPICH.
Both comparisons fail when the averaging is taken out. One fails without the saved regions, and the other without the ghosts' fill.

AMReX's own `Advection_AmrCore` and `Advection_AmrLevel` were given the adaptor outside the repository, and run on three ranks and three local nodes.
At 163 steps with 149 layouts, maxima, windows, probes and layouts equalled their plotfiles, as did 20 gathers, and sums were within 1e-13.
After each of 8 writes, covered cells were within 4.4e-16 of the mean of their fine cells. A checkpoint from four ranks resumed on two, to the same sum.

Not run: single precision, 1-D, edges and nodes, 3-D under MPI, domains whose indices don't start at 0, and the refusals of GPUs and embedded boundaries.

## Cost

`Advection_AmrCore` in 2-D on two pinned ranks, with a cell field and a face field, three runs of each case in turn. The solver kept its own reduction.
"Added" is the slower rank's time in `end_step`, over the rest of the step. The load is 40 clients that ask for 400 windows, maxima, probes and layouts a second, on time.

| Boxes | Step | Added, unsteered | Added, no client | Added, loaded | The status says | p99 |
|---|---|---|---|---|---|---|
| 85 | 5.1 to 6.1 ms | 0.3% | 4.5 to 4.7% | **5.8 to 6.3%** | 2.3 to 2.6% | 2 to 5 ms |
| 3,501 | 210 to 252 ms | 0.01% | 0.5 to 0.6% | 1.8 to 1.9% | 2.2% | 3 to 5 ms |

One loaded run of the second row was cut short by a time limit, and repeated later. Every query was answered. With steps of 5 ms the 5% is missed, and the status doesn't show it. An idle `end_step` takes a steady 0.22 ms there, of which the status counts about 0.05 ms as upkeep.
The adaptor's own part is small, since the unsteered call takes 0.016 ms. Part of the rest was [code that no clock timed](short-way.md#amrex-at-short-steps).

## A trial from the manual

A model that had written none of Livesteer wrote an `AmrCore` code for a moving torch on a plate, with three levels at ratios 2 and 4. Steering took eight lines of C++ and two of CMake, and worked at the first build.
It was run in 2-D and 3-D on one rank, with 98 layouts among the steps that were queried. From a light client, 186 sets of sums, maxima and probes, 37 gathers, 26 writes, 315 recorded rows and two kept maps agreed with its plotfiles. So did the maxima and integrals of 24 refreshes in pvpython. A reply with a planted wrong step was caught.

[Its cost](../docs/performance.md#amrex) was timed inside the solver, after 5 s of the load. Waits ran from the scheduled send, in one asyncio process. The status said 3.9 to 4.6%, which is up to 0.6 points below the time in `end_step`.
Its queries waited far longer than those above: at steps of 33 ms the median was about a step, and the p99 about four. The load used nearly all of the budget there. Where that time goes was not traced.
