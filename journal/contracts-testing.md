# Testing the contracts as a new user

A model that wrote none of the code read the manual, and then tried for about an hour to lose a command or get a wrong answer. Everything ran on real
processes, on two cores of one busy machine. The verdicts are model-labelled.

## What was found

| Fault | Cause | What was done |
|---|---|---|
| Stock writes to a C solver were `applied` and lost, if its binder packed the field into a buffer | Python's functions were checked for copies, and binders were not | Both share one check. Only stock writes are checked in C, since a handler may free what was bound |
| A source at longitude 0 of a raster from 0 to 359 arrived as 0.498 of itself, and was `applied` | Half a mesh cell across the seam was forgiven. That held no centre, so it suited sampling, but a mean needs all of it | A global array always wraps, and 0.996 arrives; the rest is the ellipsoid against the test's sphere. Any other may lose only half of its own outer column, or is refused |
| A client's 3-D point ended a C program that read it into two numbers | A parameters object has no domain to say how many | As for arrays, the default's size is the limit, or `max_items` |
| An HTTP command could apply before the step that its sender had seen | It didn't say what that was | Commands take `seen`, or else their connection's |
| A mesh in `degrees_east` had a mean of 1.50, where the true one is 0.99 | That spelling wasn't known as degrees | It is now |
| An abandoned gather left a traceback in the gateway's log | Its refusal was raised in a task that nobody awaited any more | A refusal is an answer |
| A resume with `skip` that stopped said "Nothing has been saved", and had saved the skip | Skips are saved as an attempt begins | The message and the manual say so |
| A job script's `while read` loop can lose its list to the solver, which now gets standard input | The changelog had no step for it. This was found by reading | It has one |

Two wrong turns. The first fence for HTTP took the newer of a command's own `seen` and its connection's. A console's subscription shows it the resumed run before its user has
looked, so that undid the console's fence, and its test failed. A stated step now stands. For points, checking the buffer's size at each read looked neater. But a caller
may ask for the count first, and a nullable point is first read when a client has set it, which is too late.

The ANUGA test's one failure, by one step, is put down to its solver passing no `last` at the time. It does now, and two runs passed; the failure itself was not reproduced.

## What held

| Trial | Checked against |
|---|---|
| 35 runs of an adaptive solver on three ranks, tiled or nested, with lists, transposed, swapped, lent, shared and plain arrays. Each had 94 random commands, groups and schedules, with four kinds of scatter, regrids in reactions, a handler that fails on one rank, and some killed roles | Separate arithmetic for every write, and the solver's own arrays for every reply and gather. Two resumes on two or three ranks and a replay matched at every step |
| Six runs with four ends or kills of the job each, under three clients, with SQLite or etcd | 5,260 acked commands each ran once, in order, at the step that the history names. None of 1,282 refused ones ran |
| A log of 23 entries, and checkpoints, written by 8e48277, with inputs that are now `partial` or `rejected`; the same for Saltmarsh's earthworks | The released code's own replay, to the last bit |
| Ends with and without `last`, and resumes from four checkpoints of each; checkpoints from replays, skips and unsteered runs; a stopped job that woke after a takeover | All agreed with the replay, or were refused |
| 39 ways of signalling or wrapping `livesteer run` | Each rank got one signal and finished its save, or the wrapper was refused with status 2. SIGHUP ends nothing, as intended |
| Static and shared fields of 1 MB that change array every fifth step, in both lanes | 13,552 replies were right |
| Gathers scattered back: nested, in degrees, in 3-D, by polygon, from NetCDF and Zarr, and after regrids | The cells as they had been |
| Repeated keys across a gateway's crash and a resume; links; every file of a run, searched for five secrets | Each applied once. Secrets were only in the private files that are meant to hold them |
| The tutorial in a fresh clone, `make demo`, the README's lines, and the C and Fortran examples with a resume | They ran, and the resumed states were equal |

The first checker reported two false faults, since it ran a step's actions in the log's order. They go by their moments, which the manual now says.

## What is left

- **A copy that the solver keeps.** With `host = np.array(u)` at each step and `lambda: host`, a write is `applied` and lost. Nothing tells that from a solver which makes a new array at each step.
- **A rare write with no `writing`.** One cell of an 8 MB shared array, written early at every fifth step, spoiled 51 of 370 replies and was not found in 20 s. Each lap of the sweep has one chance in five.
- **`last` on only some ranks** hangs the job, like any collective that only some call ([529](bugs/bug-529-last-on-some-ranks-hangs.md)).
- **A made-up `seen`** holds up all later commands of a resumed run until that step. Over HTTP it is now refused ([530](bugs/bug-530-false-seen-holds-up-commands.md)).
- **A query's unknown ids are left out,** and only `ids` or `count` shows that.
- **An array that is no finer than the mesh fills cells as `set` does,** so its integral can change (8 for 11.2) and it is still `applied`.

Not tried: several machines, Slurm, a browser, and logs of formats 1 and 2.

## A second hour

Another model that wrote none of the code tested it after bugs 527 to 531 had been fixed, which closed the last four items above. It used real processes and MPI, on three cores of a busy machine.
These verdicts are model-labelled too. Beyond the stated limits, it found no lost command and no leaked token.

| Fault | Cause | What was done |
|---|---|---|
| The minimum of cells that were all infinite was `None`, as for an empty region | An infinity counted only in the extreme that it wins, and the tests' reference had the same rule | It always counts, for points too |
| A WebSocket subscription with `float32` was off by 24,000 times its `tolerance` | The front narrowed the samples after the nodes had rounded them | It doesn't narrow an update that has a tolerance |
| After `vouch_for_writes`, a checkpoint on one rank hung the job with no message | Its reduction met no other | It is refused, or at least says why it waits ([532](bugs/bug-532-lone-checkpoint-after-vouching.md)) |

| What held | Checked against |
|---|---|
| 95 runs of a migrating solver on two or three ranks, mostly vouching, with checkpoints straight after writes. Most had killed ranks and killed or frozen roles, and 26 had three gateways and etcd | NumPy, for about 56,000 commands, 123,000 replies, updates and gathers, and the state of run and replay at every step. See below for three runs |
| 15 ways for a vouched binding to break, at the last step and in `close()` too | No reply showed half a write, and the resume applied all of it. Without `-m mpi4py` the job hung, as after any exception |
| 4,320 writes with extreme values, boxes and arrays, to seven fields of vouching solvers | About half were refused. None ended a job, and the cells agreed with each outcome |
| Maxima, sums, probes and rounded windows on 160 random meshes: 2-D and 3-D, nested, strided, and with NaNs and bounds | NumPy |
| Tolerances through both Python clients, the shell, HTTP, WebSockets and three kinds of file | All within the bound, but for the fault above. Noise over 4,000 tolerances took 1.45 bytes a sample |
| Edits of rows through nine views of lent, shared and plain arrays, also while shared memory was full | Every reply was right. Some gathers were `Incomplete` while it was full |
| Gathers by the nodes, with a full disk, a frozen or killed agent or gateway, and a killed client | Each store was right, or neither `open_gather` nor Zarr would open it |
| 32 ends, closings and crashes under three steering clients | 8,488 acked commands each applied once at the step told, and no refused one did |
| Subscriptions across new declarations, unknown ids and a revoked token; parameter sets; the cases of bugs 527 to 531 | The solver's formulas. All of 180 scatters that were `applied` kept their integral to 1% |
| Three restores from a backup, under four steering clients | No command applied twice. The final backup kept all 753. The two older ones lost 36 and 28 acked commands, as the manual warns |
| The earlier field reports' cases, `make demo`, the tutorial, and the C and Fortran examples with and without vouching | They ran, or were refused with the cure. Resumed states were equal |

The checker twice disagreed with a right run. Once it ordered a step's actions wrongly, just as the first had. And once a new command applied at a step that the dead attempt had passed, so 11 of that attempt's replies were not repeated.
A third run had two such replies of a dead attempt. Its files were deleted before their cause was checked.

An empty gather of a vector field has the shape (0,), not (0, 3). That was left. Not tried: several machines, a browser, and older logs.
