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
