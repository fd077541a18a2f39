# The ranks decide a command's fate

At 61162b4 a stock command's fate was worked out by the gateway from the ranks that it could reach. If the only rank with the
target was behind a frozen agent, the others said "not here", and an applied command was saved as `deleted`. A checkpoint
kept only steps, so after a resume a command that no rank had run was `applied`. Outcomes also came back by three routes, each
with rules of its own: receipts in reports, a question to every node, and rank 0's list at the close.

## Who decides

| Option | Verdict |
|---|---|
| Infer it from the list of objects, with no message | It settles `deleted`, but not whether any cell was touched. That depends on other ranks' patches. Not built |
| Add up counts in the tree, and call a sum of 0 a miss | Right only while every node is heard. With one silent, a miss would read as a success. Not built |
| A word in the next ballot | Free, but one rank may take a checkpoint before then, alone (`commands-fates.md`). Not built |
| One reduction after every batch (chosen) | It already existed for a simulation's own commands. Stock commands now pay for it too |

Each rank votes its fate's place in a fixed order, times 2^20, plus its rank. The minimum names the fate that holds and the first rank
that had it. `missed` sorts after `applied` and before `deleted`, so one touched cell anywhere makes a command applied. Where the
communicator overlaps reductions nobody waits for it, and a receipt is marked as undecided until it ends.

The price is under MPI, where the reduction blocks: a solver whose ranks drift now meets at stock commands as well.
`commands-fates.md` measured about a point of step time for that, at five commands a second. It was not measured again.

## One route

Only receipts remain. An agent adds up its ranks', a station its agents', and a gateway its stations'. Each holds one sum for a
command, with a set of ranks so that none is counted twice. A gateway saves a sum once every rank that it hears is in it, and either
the fate is decided or no rank is missing. Counts of pieces are the only thing that silence can still take away.

Receipts are sent once and nothing is acknowledged. We first meant to send the saved index down, so that children would know what to
send again on a new link. That fails when a log is restored with fewer outcomes than the agents believe it has. So a gateway that
lacks receipts for 10 ms sends `Rewind`, and the same messages come again. Stations keep nothing once they have passed it on.

Rank 0's list at the close and a checkpoint's list are now the same decided outcomes, saved by the same rule. They are needed when every
agent is dead.

## A rank's death

Tickets waited out their timeouts. We first answered `not_applied`, as after a close. The simulator's first seed failed: the run
was resumed, the command applied, and its client had been told otherwise. A rank can also die between a checkpoint and `publish`.
So the ticket now gets an error at once, and stays in doubt.

## Skipped commands

A skipped entry waited for its saved step, so nothing newer could apply before it: a run that blew up at step 100 could not be saved by
skipping a command of step 400. It now passes as soon as it is next, and needs no array. The steps in a log therefore rise only
among the entries that are not skipped, and a resume checks only those.
