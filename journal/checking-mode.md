# A checking mode for the solver's contracts

## The problem

Ten of the known wrong results needed a solver that breaks a stated contract: it writes to a shared array with no word, gives false bounds, or lets two ranks own one cell.
Each bug's page shows that an exact check reads every cell or has all ranks meet, at every step. The budget allows neither, so the ordinary audits sample, and replies are wrong until they get there.
Other checks were dropped because a false alarm would end a sound job in mid-run. The contracts were also spread over six pages of the manual, and an unsteered run tested almost none of them.

A breach is nearly always in the solver's code, and so shows in any short run. It needn't be looked for in production.

## The decision

`LIVESTEER_CHECK=1` makes `attach` return a subclass of `Steering`, from `rank/checking/`. One table in the manual lists the contracts, and a test keeps its rows in step with the code.

| Option | Why it was or wasn't chosen |
|---|---|
| A flag that makes the existing audits run in full | Most of them live in the code that keeps frames, so they don't run without a cluster. It would also put a branch in each of about ten hot paths |
| **A subclass, chosen at `attach`** | An ordinary step runs no new line. There are two hooks: the publisher's class, and a wrapper for each handler as it is declared. `attach` has one more reduction |
| A separate program that drives the solver | It can't see a C solver's memory, and users would have to learn it |

The checks call what the ordinary audits do: the kernel that compares bounds, the sweep of outlines, the audit of cells, and the digests of arrays and parameters.

**All ranks raise together.** A rank only notes what it finds. Each collective call begins with a meeting, at which the ranks compare which call it is and share any note.
So ranks that make different calls get an error and not a hang. Any rank's variable turns the mode on for all, since Open MPI passes the environment to only some.

**`looking` is always true,** so that the objects are up to date at every step. The price is that the mode can't see a solver that leaves them stale at its last step.

## What is exact, and what is a hint

A check raises only if the stated contract is broken, and warns once where a sound solver could make the same calls.
Bug 1090's is the one exception. A solver that uses up a whole field at each step, such as a source that it then zeroes, looks just like a kept copy. It passes if it gives that field a setter.

| Bug | The check | Raises or warns |
|---|---|---|
| 69 | A digest of every cell of a shared or lent array, from each `publish` to the next announcement | Raises |
| 338 | Every bound against every cell, before each `publish` | Raises |
| 74 | Rank 0 sweeps all ranks' outlines | Raises |
| 832 | Each rank looks for all others' centres in its own cells. A folded mesh is left out, which was the false alarm of the earlier try | Raises for a copy. Warns of a cell that nobody owns, which may be a periodic image |
| 833 | Rank 0 compares fresh digests, so a change within an array counts too | Raises |
| 1262 | A copy of each field before each handler, compared row by row with what it named to `edit` | Raises. For a read-only field, which its getter may refill, it only warns unless the handler has failed |
| 1090 | Whether 2% of a command's write is left in any cell in either of the next two steps | Raises if over half of the field was written. Otherwise it warns, since a boundary's cells are overwritten too |
| 1094 | Digests of the state before a handler and of its edits, kept in the run's folder | Raises if a resume has the same state and other edits |
| 717 | A `delete` after that step's checkpoint, and then the same name again | Warns |
| 339 | A point that moves by a tenth of the domain in one step, not counting periodic edges | Warns. Two owners of one id raise |

**Bug 1094's page says that no digest can work,** since a sound solver differs in its last bits on other ranks. That holds for a digest of the edits alone. With the state before the handler as the key, such a solver just finds no match.
The digests are in a file and not in the log, so the log's format is unchanged, and a replay compares nothing.

**Bug 717's check only warns.** A solver that repeats its `delete` when it resumes is right, but its first run can't show that.

**The mode sends no command of its own.** A trial write would test bugs 1090 and 1262 with no client, but it would change the solver's numbers, and a handler's arguments can't be guessed. So those checks need a client or a replay.

## What it found

Saltmarsh's `reset` wrote to its fields with no `edit` under `--frames copied` and `--frames shared`, so a failure would not have been put back. It now calls `edit`.
I had expected no breach there. A replay of two gauges that an earlier release gave one id is reported too, and rightly.

## What a tester found

A model that had not written the mode ran about 130 small sound solvers under it. Four kinds were ended by a false alarm. Each now has a test in `tests/rank/checking/` that failed before.

| The sound solver | The false alarm, and its cause | The fix |
|---|---|---|
| A leapfrog scheme, with a write to most of a field | "Own memory". The next step comes from the level before the written one, so the write shows only in the second | Two steps are looked at. The share that counts as gone is 2%, which is 1% a step as before |
| One that saves at the end of a step, and regrids by `delete` at the start of the next | "Delete before saving". Its resume repeats the `delete`, as the release's manual asks, and it can't decide to regrid any sooner | A warning |
| One whose handler has been mended, and is resumed with `revise` | "Repeatable handlers". The digests' key had the skipped commands, but not the revised ones | It has both |
| One whose bounds leave out masked cells, such as land | "True bounds". The audit read the masked cells too. The ordinary audit is the same code, and is older than the mode | Bounds are ignored for a field with a mask |

The first three came with the mode. A bound that leaves out a NaN still raises, rightly, since a maximum must count those cells. The manual now says so.
Shared arrays of seven types, in five layouts and with three kinds of ghosts, gave no false alarm. Nor did vector points with ghosts, vertex fields, setters, nested meshes, or handlers that declare, delete or regrid.
The 719 tests of objects, bindings and publishing that fitted in five minutes were also run with the mode on, and 30 failed. A look at each kind found a solver that breaks a contract, mostly on purpose or by passing no `last`.

## Cost

One run of each, with no cluster, on four cores of a busy machine. The results were the same to the bit.

| | Ordinary | Checked |
|---|---|---|
| A step of Saltmarsh, 512 patches on 4 ranks | 5.5 ms | 15 ms |
| 2,000 steps of the tutorial's stencil, on 2 ranks | 4.4 s | 9.7 s |

Rank 0 holds all outlines and lasting ids, and each handler costs two copies of the fields. So the mode suits a small case, and it was not run at scale.
