# One account for queries, with a policy for each part of their cost

## The problem

Real machines showed that holding queries back saved next to nothing. At full size, 243 queries a second gave a status of 6.2, and 787 gave 6.6. Yet 39% of the standard load was refused, and acks took over a second.
On 64 machines, queries waited 2.7 s for later boundaries while the status was 4.5. The controller saw only the total cost of queries. Most of that is the same for few as for many, so each cut made the rest seem costlier, and brought the next cut.

Nothing on one machine showed this, so two rehearsals came first. `bench apart --slow-node 2.5` has one slow node with stalls among six, and `tests/simulator/test_slow_node.py` is its twin on virtual time.

## The rule

The ranks time the last half of a boundary's questions, since the first ones fetch arrays and warm the caches for all. That splits the cost into a fixed part and a marginal part, and one account then chooses between two policies.

| Policy | When | What it saves |
|---|---|---|
| Wait: twice as many steps share a boundary | The debt has passed half of the credit, and the fixed part is worth it | Half of the fixed part |
| Stop: gateways get the rate that fits | The account is overdrawn | The marginal part, of which a fifth of the budget is never cut |

Debt begins at 96% of the budget, where it began at 90%, and only a flood is held to 90%. A steady load, which is little greater than before, has twice the credit, and up to eight times at long steps. It is cut by at most a twentieth to repay a debt.
Commands come first for two thirds of what upkeep leaves, where they had one third. At most two steps share a boundary if four would take 0.8 s, since the last of such a burst's replies came stale.

## What was tried

All trials are in the simulator, on the seeds of its tests. The slow node's spell makes answers six times slower for 3 s, and the figure is the share served from 3 s after it.

| Design | Result |
|---|---|
| The rate is the share over the mean cost of a query, and a debt is repaid with up to half of that share | After the spell, 32 and 40% were served on two seeds of three. The rate had fallen to a fifth, which saved 0.6 points |
| The same, repaying with a fifth | A flood's first 20 s added 5.15 to 5.27% |
| The same, and no cut while the cost is under its share | 82 and 86% |
| Fixed and marginal parts, measured | 90 to 96%, since the means remembered the spell |
| **The same, and a steady load has twice the credit** | 100% on all three |

On Apart, a quarter of the load cost 1.6 points and all of it 3.2, so two thirds of that is marginal. Timing all of the questions' loop said 0.94. Timing its last half said 0.82, because the ranks vote the greatest of noisy figures.
With the fixed part voted too it said 0.68.

Two other ways to find the marginal cost were weighed and not built. A regression of cost on load has an error of about 0.4 in the elasticity, by our estimate from 25 periods. A cut that has to prove itself refuses queries to find out.

## Spells of stolen time

The first version ran on 64 machines with a mean status of 4.5, and still refused 3% and shared boundaries. By reading, a load that is near the budget from its start is never out of debt, so it never counted as steady.
It now does after about 20 s. Its credit also grows with the square of the step, from 0.115 s to 0.46 s. At 0.3 s, boundaries are shared from a debt of 310 ms, where it was 120.

| That credit grows from steps of | In the simulator |
|---|---|
| 0.1 s, for any load that has been let in for 20 s | A cost that had risen for good added 5.09% from its 5th to its 30th second, and a flood 5.38% |
| 0.14 s, for a load that nearly fits | Spells of 6 s shared boundaries on one seed of three |
| **0.115 s** | Neither |

So that constant lies in a narrow range, and one test bounds it on each side. Savings in place of credit would have grown by only 3 ms a second at that load, so they were not built.

A review then [limited that credit to spells of 20 s](review-one-account.md#loads-that-pass-5).

## What is left

- With the slow node the standard load does not fit. One run served 75%. The slow core's CPU time gave 5.9% for steering, its steps 6.3%, and the status 6.5. So the floor for the marginal cost does let a run pass the budget.
- Refusals don't yet spare the queries that miss the slow node. A gateway doesn't know where that node's patches are.
- Where four fifths of the cost was marginal, sharing a boundary saved nothing that showed, and the doubled bursts raised the agents' cost.
- Acks' p99 of 110 ms on Apart was not the budget's doing: the gateways let all 771 commands in at once. In the simulator, acks did wait while commands gathered beside shared boundaries, since a user could have only six calls of a handler open. That limit now grows with the steps that share one.
- Letting a user have only one long gap's worth of handlers open left waits of up to 20 s, so [bug 1540](bugs/bug-1540-acked-handlers-wait-for-spaced-batches.md) stays.
- The source did not shrink. Tests of behaviour hold each of the other regulators: those of meetings, monitors, ranks with no reduction, and fairness.

## The status read low on a slow node

In the rehearsal the load added 9.8 ± 2.8%, and the status said 7.4. The slow core needed 2.8 s for a second of CPU time, and its ranks found 2.18.
A rank knew only how long it had wanted its core, but with four on a core, three are done before the last. The kernel's counts of idle and stolen time now fill that gap, and the ranks found 2.75. Quiet cores read 1.01 to 1.03.

Tunnels and interrupts on the ranks' cores count as slowness too. So the network's work is charged in proportion to steering's CPU time, which is an estimate.
