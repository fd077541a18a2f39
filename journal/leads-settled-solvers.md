# Leads about solvers that were followed up

| Lead | What we ran and saw |
|---|---|
| Bounds that aren't true | A wrong maximum in both lanes: [bug 338](bugs/bug-338-false-bounds.md) |
| Ids that don't last | A command's point couldn't be found again: [bug 339](bugs/bug-339-renumbered-ids.md) |
| A handler that changes a device | `failed` with two of three ways of binding: [bug 340](bugs/bug-340-device-copy-fails-its-command.md) |
| An exception on one rank, with no `-m mpi4py` | Two ranks under `livesteer run` hung until they were stopped after 20 s. That is mpi4py waiting in `MPI_Finalize`, and the manual warns of it. But the tutorial started its own solver that way, and now doesn't |

## A dropped attempt keeps four descriptors

That is so, and is left on purpose. One of them holds the lock by which an agent knows that the rank lives. A program that drops its `Steering` unclosed may go on to write its results. If the collector closed that file, the rank would count as dead, and `livesteer tend` could restart the job meanwhile. This comes from reading, and was not staged. `close()` frees all four.
