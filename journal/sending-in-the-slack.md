# Sending answers when a core falls idle

## The problem

With the measured budget, an ordinary run with four ranks a core served 47% of the standard load. All of it cost 6 to 8%, and the agent was 2.4 of
that. Its work is mostly bytes, which [can't be made much cheaper](large-records.md). Yet those cores were idle for a tenth of the time,
waiting for the slowest. The agent already ran on the core that usually waits longest, but which one does changes from step to step.

## Options

| Option | Result |
|---|---|
| Place the agent by each step's answers too | No gain that showed |
| A low priority for the agent | Not built. It can't be raised again without privilege, starves beside a solver that spins, and means nothing between sessions |
| Answer at fewer boundaries | Every third: 6.4% to 5.2. Kept, as the last step before refusing |
| **The ranks say when a core is idle** | Kept, under pressure only |

The ranks leave their answers and ring nobody. At the end of the next step, the last rank of the node's first core to finish rings, and names
that core. The agent moves there and sends. The sensor counts its time only beyond that rank's wait for the slowest. If no step ends, the
agent's second survey sends them.

It costs a step of waiting, so it starts only when steering is at its target and the agents are a large part of that.

## What it gains, alone

The sensor could be fooled by this, so it was checked with the instrument. Two Aparts ran at once, one with it forced on and one with it off, three times,
for 70 s, with the budget raised to 12%. The host was a slower one, and steps took 133 to 161 ms.

| | Added, % | Status, % | Served, % | Median wait, ms |
|---|---|---|---|---|
| Off | 7.7 ± 2.6, 10.2 ± 3.3, 7.5 ± 2.2 | 6.6, 8.3, 6.8 | 100, 100, 100 | 210, 206, 169 |
| On | 6.3 ± 2.6, 7.6 ± 2.9, 5.4 ± 1.9 | 6.4, 6.2, 5.7 | 96.6, 98.8, 99.4 | 327, 335, 271 |

It was lower in all three pairs, by 2.0 ± 2.1 points together, so the gain is likely and not proved. The two never swapped cores. At the default budget, on a busy host, it took the share served from 47 to 87%.

## What it costs, and what I got wrong

- **One to three replies in a hundred are then not served,** although the raised budget had room. I take them to be stale, since they leave just before the next step ends; the causes were not recorded.
- **It also starts on Desk at 25 ms,** where the ordinary median went from about 27 ms to 39-53. In lockstep there is no slack, so it costs that step and gains nothing, and the sensor reads about a point low. It should stop where it doesn't help.
- **On [real machines](budget-on-real-links.md) no gain showed:** 9.1 ± 1.9% with it, and 10.2 ± 3.0 without.

So it was removed, once the ranks' own work had become cheaper. `experiments/agent/sending_in_the_slack.patch` has it.
