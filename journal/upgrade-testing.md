# Testing the upgrade from earlier releases

A model that had written none of the code acted as a user who upgrades, on real processes and three cores. The verdicts are model-labelled.
Each earlier release was taken from the repository and built, and its own answer to the same input was the oracle.

## What users stored

Releases 61162b4, 8e7a9b2 and 8e48277 each ran Saltmarsh on two ranks for about 280 steps with SQLite, and the last also with three etcd members.
Each got writes of the bed, a clipped add, polygons, refines, a release, a reset, an upheaval, gauges, and a large and a small scatter. The later two also got groups,
a cancellation, and schedules, of which some came due only after the upgrade.

| Check | Result |
|---|---|
| Export, and replay on one rank to the run's end and to step 400 | The old release's checksum |
| Resume to step 400, from an early checkpoint and from the last | The old release's checksum. After the early one, the history has its outcomes |
| Open its Zarr gathers, of a mesh with `speed` and of points | The same bytes |
| Branch the folder before this release has ever run in it | The old release's checksum |
| Resume; add a record, a track, a definition, a refine and a write of the bed; go to step 700 | No gap. A replay has the same checksum |
| Branch that from the old release's early checkpoint | The same checksum, series and track |
| The same, skipping an old command | It runs to another state. A checkpoint that holds the command is refused |

The last four rows left out the SQLite run of 8e48277. Its gather, and a NetCDF file of it with no `crs`, scatter into today's Saltmarsh.

## Programs that follow the manual of 8e48277

The examples of its README and of its pages on the client, gathers and Saltmarsh in Python run unchanged. Its tutorial, its page on instrumenting, and its C and Fortran examples
are refused at their first binding. So are its nameless HTTP command, and `token add` into a readable file. Each message gives the cure, and the changelog has each step.

One solver declared 34 odd field names, and views and commands under 20 names that this release might have claimed. A client made 955 requests of it under each release.

| Fault | Cause | Fix |
|---|---|---|
| `where="water depth > 30"` was refused, as were `2m_temp`, `T.air` and `u*` | The view read it as a plain condition, but the gateway read it again as an expression, to weigh it. The test of odd names used no gateway | Both call `condition` |
| `mesh.flux(...)` and `mesh.totals(...)` asked the new views, where they had sent the solver's commands | In the Python clients a view hides a command | Those two views give way. If all stock views did, an old program's query `max` could become a command |
| `livesteer orders` and `history` printed a track's program in hex | They showed every logged argument | They leave out what the gateway adds. `--json` has it |

`tests/upgrades/test_names_of_a_released_solver.py` has these. A plain condition was at first rewritten as an expression's text, which refused a backquote in a name and digits that aren't ASCII. Its program is now built directly.

## A wheel, and two MPIs

A wheel built from the source archive, and installed with no extras, ran the demo and the README's example. GeoTIFF, Zarr and NetCDF each named the extra to install.
Under MPICH 5.0.2 and Open MPI 5.0.11, eight clients sent 200 windows of the witness field and 32 adds. Each window had one step, each add applied once, and a replay had the run's checksum.

The C and Fortran examples were changed to call `checkpoint` on rank 0 of three, while a client had a track. Fortran's MPICH was 4.0.2.

| The solver saves | Before | Now |
|---|---|---|
| Always on rank 0: C and Fortran, both MPIs | One wait of 10 s, and a clean end | Not changed |
| Once on all ranks, then on rank 0: C | **The job ended**, with `UsageError` (run under MPICH) | One wait of 60 s, and a clean end, under both |

The ranks had asked only at the first checkpoint whether all had come, and trusted that for good. They now ask at each, until the answer is once no.
The wait is longer once they have met, because a rank that is only late then costs that checkpoint its tracks. While there is a track, this adds a small reduction every 64 steps, which was not timed.

## Left

- That one wait stalls the simulation. A communicator that can't send messages can't time out at all, so there a track can still end such a job.
- After a wait in vain, Debian's MPICH warns at exit of messages that were never matched. The status is 0.
- Not run: upgrades of clusters on several hosts, the Slurm script, and the old ANUGA and pyAMReX examples.
