# Resuming with nobody awake

## The problem

When a node was lost, the other ranks hung in MPI until a person ended the job. Until then a resume was refused ([bug 408](bugs/bug-408-hung-survivors-block-a-resume.md)).
Slurm notices a lost node only after `SlurmdTimeout`. The target was to step again within 15 s, plus the solver's start.

## What shows that a node is lost

| Sign | Verdict |
|---|---|
| The launcher exits | Used, but under MPICH it didn't when a node vanished |
| The gateway doesn't hear the node | Not alone: a dead agent in a long step looks the same, and steering must not end a run that works |
| The node's kernel no longer answers a connection, even to refuse it | Chosen, together with no step being seen. A firewall that always dropped such connections proves nothing, so the host must have answered once |

My first version probed every host twice a second, which would have taken much of a core from the first node at a thousand. It now probes only nodes that the gateway doesn't hear.
It also counted 5 s of refusals as a loss, so a gateway that was reading a long log would have used up the spares one by one. A role that is gone now takes 60 s, and must have answered before.

## Fencing

I weighed a variable by which the launcher tells the new attempt to take over. But a job that has been taken over dies at its next checkpoint, would be restarted, and would take the run back.
Instead, replacing a node marks the attempt of that moment as abandoned, in the log. Only that attempt can be taken over without proof of its end.

## A real Slurm

`python -m faults.slurm` runs the batch script under Slurm 22.05.8, with nodes in network namespaces and `SlurmdTimeout=20`. Saltmarsh used its own sockets.

| Loss | Until the run is whole, with the solver's start |
|---|---|
| A node | 8.7 and 9.0 s |
| A rank | 3.2 to 4.5 s |
| The script's own node | 89 s, by a requeue. The client stayed connected |

It showed two things that the stand-in for `srun` could not:

- An `srun` with a task on a lost node never ends, so the script waited for ever after the simulation had finished. It now waits 15 s.
- With `--no-kill`, a job that loses the script's node stays running with nothing in it. The spares now look for that, and requeue the job.

[The soak's figures](topology.md#the-soak) are for MPICH. Five of a lost node's seconds are the wait that tells a loss from a hiccup.

## Left

Under `tend`, a rank that dies before `attach` may be noticed only by its launcher ([bug 560](bugs/bug-560-tend-misses-a-death-before-attach.md)). A solver that fails at once for a bad option uses up its restarts.
MPI under `srun` was not tried. [Open MPI was](moves-and-tending.md#both-mpis).
