# A true status where some host always stalls

## The problem

On 240 machines the status read 6.3%, the ranks rested at 42% of their steps, and 29% of the load was lost. A model of "the worst rank's call at each step" reads 13.9% for a true 1.7 at 4,096 ranks. So we expected that stalls were inflating the total.

**That guess was mostly wrong.** The last machine of that run spent 16.7 ms in `end_step` and 15.2 in its agent, on a core that gave it 53% of the time. That is 6.4% of its steps with no stall at all. The sensor already passed over rare stalls in the calls of nodes that usually wait.
In the simulator, hosts that stall made the status read *low*. What the stalls did spoil was everything beside the total: [its division](bugs/bug-2801-stalls-decide-the-causes.md), [kinds' weights](bugs/bug-2802-stalls-become-a-kinds-weight.md) and [the price of copies](bugs/bug-2805-one-stall-prices-copies.md).

## The measurements

`python -m tests.simulator.stalls KIND NODES 40` runs the real roles, with a rank on each node, steps of 250 ms, 30 queries a second and one handler a second. Stalls take 5 to 40 ms, and CPU clocks count them as work.

- **turns:** at each step one node is 80 ms late in its solver, and each of four pieces of steering's work stalls on another node. A quarter of the answers have a stall in their cost.
- **random:** every host stalls three times a second, whatever it is running.

| Stalls | Nodes | Before: added, % | Status | After: added, % | Status |
|---|---|---|---|---|---|
| turns | 12 | 3.68 | 1.61 | 3.61 | 3.57 |
| turns | 24 | 3.93 | 1.46 | 4.00 | 3.93 |
| turns | 1,000 | 4.14 | 1.48 | 4.17 | 3.64 |
| random | 1,000 | Not run | | 5.34 | 4.72 |

Each is one run, and each served every request with no rest. The gap had two causes: [slow quick calls](bugs/bug-2800-slow-quick-calls-are-free.md), and [the waits at meetings](bugs/bug-2803-meetings-hide-their-waits.md). The last row passes 5% by a third of a point that the status doesn't show. We did not trace it.

## The rules

**The total.** On a node that usually waits long, work beyond its usual time counts only as far as it has made its rank the last. That much is truly lost, and a bare run loses as much on average in its solver.

**The division.** A rank votes each part as timed, and clipped to its period before. The excess counts only as far as the total shows it. With no slack and no stall this gives just the old division, so a new load is still met in its first period.

## Options that lost

| Option | Why not |
|---|---|
| Clip every call to three times its usual cost, and add the excess to its host's slowness | By reasoning, not built. A hot spot that moves among N nodes would be spread thinly on each, and only the greatest node counts. Where halos pass its delay on, it would then not be seen at all. `test_bursts_on_random_ranks_of_noisy_nodes_are_not_taken_for_stalls` holds that case |
| Hold a leap back until its ballot shows whether the step lost it | A period's last leap would fall into the next, and its delay into this one |
| The second greatest of a node's ranks, as a query's cost | A window often lies nearly all on one rank |

## What is left

**Stalls as long as the slack read high.** With the last node only 40 ms late, no handlers, and the same stalls, 12 and 24 nodes read 5.2 and 5.9% for a true 1.4 and 1.2, and rested. Before, they read 3.6 and 1.7 for 1.8 and 2.4, since stalls in quick calls were not charged at all.
The sensor can't tell that case from a burst of real work that halos have passed to the last node, and takes the reading that keeps the 5%. Stalls that hit steering several times a step hit the solvers dozens of times as often, so we expect real hosts to have more slack than that. This was not checked between machines.

Apart, Far and Noisy were not run against the instrument. The machine's load was 30 to 70 on 32 cores throughout.
