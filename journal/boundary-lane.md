# Answering in the ranks

## The problem

At 61162b4 a solver with its own arrays and no spare core got 4 to 12 of 400 queries a second. Its agents could only
read copies. Copying three fields takes 8 ms or more, a third of a 25 ms step, so the budget paid for a copy every few
hundred milliseconds, and nearly every reply was stale or refused. Answering one step's queries from the live arrays
reads a few thousand cache lines. No tuning of the budget could close that gap, so the work had to move.

## What was built (8609914)

Agents stage batches of questions in shared memory. The ballot says which batches a boundary answers. Each rank answers
them inside `publish` with one native call, leaves the bytes in its outbox, and the node's last rank rings the agent.

**Safety doesn't rest on the vote.** We began by trying to make the vote guarantee that every rank had every batch,
and kept finding cases: an agent that restarts, a gateway that restarts, a ring that wraps. Instead each answer is
labelled with its step and the range of batches that the rank really had. The gateway adds up only equal labels from
different ranks, and asks again for anything missed. The vote then only has to make misses rare.

**The cut-off.** The first plan was the greater of the lowest batch now and the highest a ballot ago. On paper that
starves a node whose link is slower than a step: it is always a little behind, and misses every boundary. So the
cut-off is the lowest alone, and a node abstains once it has lacked a known batch for 0.1 s. A frozen agent costs the
others about a step, once, and a slow one sets the pace by at most that much.

**Only a node's last rank votes.** Where four ranks share a core the first reaches the reduction long before the last,
and would vote a number that is most of a step old. Each rank marks its arrival on the board, and one that sees that
it isn't last abstains. The same marks replaced the old way of ringing, in which the agent guessed the slowest rank.

**Stations hold no state about queries.** The old relay tracked, for each query, which children were expected, late,
quiet or lingering. Now a station only combines messages with equal labels, for 4 ms at most. The gateway decides a
query's fate from three sets of ranks, in one function.

**One lane for the run, not one for each mesh.** A frame holds all of a rank's objects, so that `query_all` and a hung
run's inspection get one step. A lane for each mesh would need frames with holes, which is what made fields go missing
before. Points and parameters are therefore answered by the ranks too, when the meshes are.

## The fixed cost of a step

The first version carried and read the whole ballot, and settled the accounts, at every step. That took 140 µs of a
25 ms step. Warm, the same code takes about 10 µs: after the stencil, each Python function costs 5 to 10 µs, and each
shared page that it touches about 1 µs more.

| Change | Upkeep, as charged |
|---|---|
| Everything at every step | 0.56% |
| Accounts every 0.1 s; the ballot copied from the last one, and unread unless a rank has news | 0.42% |
| Accounts every 0.2 s, on quiet 8-core machines | 0.3 to 0.5% |

We expected the second change to give a third of the cost, and it gave three quarters. A plain `cast` alone still
reads 60 to 70 µs on a busy machine. What is left is the interpreter's own cache misses. Only native code would remove
them, and the protocol stays in Python.

We then removed the short reductions altogether, thinking the plain path cheap enough. It isn't for C and Fortran
codes: at 0.22 ms steps the stencil example grew by 18%, and at 1 ms steps upkeep and frames took the whole grant, so
that no query was ever admitted. Skipping came back (479581b) as an agreed count of boundaries, during which `apply`
and `publish` return at once.

## When to send a batch

Every batch wakes every node, for about 200 µs on a virtual machine, and any time before the boundary is as good. So
the gateway holds batches back for the first half of a step. Twenty 8-core machines, five ranks, 24 ms steps, 250
queries a second; the last column is the growth in step time, less the stencil's own variation.

| Rule | Agent, % of a core | Added, % |
|---|---|---|
| From 0.6 of the mean step, every sixth of a step | 3.4 ± 0.2 | 3.2 ± 0.4 |
| From 0.55 of the shortest recent step, every sixth | 3.3 ± 0.3 | 3.5 ± 0.4 |
| From 0.45 of it, every tenth | 3.6 ± 0.1 | 3.8 ± 0.3 |

Those runs could not compare waits, since all of them were short of credit (see [the grant](grant.md)). We kept the
shortest step because the mean includes regrids, so a hold of 0.6 of it can end after a plain step's boundary. With one
batch a step the median wait rose from 26 to 34 ms, for 0.7 points less.

## Not built

For a solver with no reduction the ballot is the library's own, and spans two to four steps when ranks are uneven. A
batch waits for one to start and then to end, so the stencil example waits about three steps at the median. The
gateway could instead name a step in advance, with no collective; the labels would make that safe. Reading in place
already gives such solvers a wait of a few milliseconds, so it was left.
