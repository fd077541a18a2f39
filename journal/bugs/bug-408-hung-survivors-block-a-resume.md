# Bug 408: a resume is refused while a lost job's other ranks hang in the solver's own MPI calls

State: shown to be impossible

Found by a model, trying to break the fix of bug 402, which caused it. Release 8e7a9b2 took over.

**Why it stays.** In both bugs one agent is silent, and the other node's ranks are alive, outside the library and not finishing a step. In one the job will go on, and in the other never. Nothing that can be heard differs, and any time limit is some solver's long step.

One of the two must be wrong. This refusal loses nothing, and ends once the old job is killed, as a scheduler does before it requeues. A wrong takeover costs a live job its steering and its checkpoints.

Letting the unheard rank send its own sign of life was weighed too. It would tell a dead agent from a lost machine, but not a lost machine from one that only steering can't reach.

**Since then,** `livesteer replace` and `tend` state that the node is lost, and [the next attempt takes over](../restarts.md#fencing). Without that statement the refusal stays.

**Test.** `tests/rank/log/test_takeover.py` is expected to fail.
