# Pausing inside `apply`

## Problem

A researcher who builds a levee, or a teacher, wants the run to stand while they look and edit. But no rank may wait for a steering process, and a paused job uses up its allocation.
So it is off unless the run's owner gives `--allow-pause`, and the ranks alone decide when it ends.

## Choices

The rejected ones were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What do standing ranks do? | Nap for 10 ms, and cast the ordinary ballot, whose value says whether to go on | A ballot of its own, which would repeat how entries, batches and frames are agreed |
| How do they wait for each other? | They poll a started reduction, and sleep in between | MPI's blocking one, which spins |
| How is it kept out of the budget? | A second sensor takes all the timings and is thrown away, and no accounts are settled | Subtracting the pause afterwards, from each of the sensor's sums |
| Who answers? | Agents, from a lasting frame after each batch. Ranks answer what was already on its way, or if the frame found no room | Ranks alone, which serve no gathers and none of a solver's own views |
| How is SIGTERM seen? | A C handler that notes it and calls the solver's | Python's `signal`, which can't call a handler in C, or be used from a thread |
| When does the solver get effects? | All together, as the run goes on | After each batch, which would mean returning from `apply` |

The last is what makes a replay exact: it applies a step's entries in one batch, and the solver can't tell that from many.

A frame that is kept inside `apply` copies lent arrays that have not been published yet. The solver may still write to those, and naming them would let a reply tear.

## What went wrong

- The first mark of a pause was a flag, which an agent could read beside the step before. It is now the step itself, and a run is paused only when all nodes that are heard say so.
- `advance(10).wait()` returned at once. It read the number of steps from the request, whose arguments the client frees at the ack.
- A pause that was acked just before a crash would have held up the resumed job, with nobody there. An entry now names its attempt.

## Measured

Saltmarsh with four ranks on three cores of a busy machine, and steps of 20 to 30 ms. One run on MPI in the boundary lane, and one on its own sockets.

| | MPI | Sockets |
|---|---|---|
| A standing rank's use of a core | 2.3 to 2.7% | 2.3 to 3.3% |
| `pause().wait()` | 28 ms | 17 ms |
| `max`, while paused | 4 ms | 4 ms |
| `add(...).wait()`, while paused | 25 ms | 24 ms |
| `advance(1).wait()` and a query | 52 to 62 ms | 36 to 60 ms |
| Overhead in the status before a pause of 5 s with four `refine` commands, and 2 s after it | 4.7%, 4.3% | 5.8%, 5.2% |
