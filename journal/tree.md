# Answering around slow and silent nodes

## The problem

A station can't tell a frozen agent from one that is busy with a costly view. Queries that don't need that node should
not wait for it, and those that do should get its answer if it comes.

## Options

- **Wait for every child.** One frozen node then delays every query to its cell until it is declared silent.
- **Give up on a child after a timeout, and retry.** A view that takes longer than the timeout never gets through, and
  each retry adds load.
- **Send what has come, and the rest later** (chosen). After 80 ms a station forwards its parts so far, with what may
  still follow. The gateway finishes as soon as the areas prove the answer, and otherwise keeps the tally open.

On 58 machines with one frozen for 10 s, 102 of 3,327 queries were incomplete, and all named that node. The median wait
stayed at 15–17 ms throughout.

## What we got wrong

- **Waiting queries held the gateway's window.** It is meant to bound CPU time in flight, but a query that waits for a
  silent node uses none. For the first 0.7 s of a fault, ordinary clients were refused as overloaded: 52 in one trial.
  A query now gives its share back after 100 ms plus three times its cost.
- **Silence was judged from one end.** A station that could send but not receive kept its agents for 3.5 s, since they
  still heard it. Beats now say "I can't hear you" and "I reach no gateway", and the agent finds another station before
  it leaves.
- **Freshness was checked once,** on arrival. A query that was retried across a resume took the new attempt's older
  frame, and a client missed its own confirmed command. The simulator and the fault harness found this within a minute
  of each other.
- **Rosters carried every declaration,** about 8 kB, whenever one node reported a long step. At 1,000 nodes 8 MB reached
  the gateway in 7 s. Declarations are now sent when they change.

## Outcomes are a query

Piece counts and fates could have ridden in every report. Asking for them through the ordinary fan-out keeps reports a
fixed size, and a gateway that restarts simply asks again from the last step that the log saved.
