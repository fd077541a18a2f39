# Where the time goes between machines

## The questions, written before the runs

On [Row](row.md) the standard load added 17% to a step, while the status said 5.7 and no rehearsal on one machine added more than 5. Nothing recorded what each machine did within a step, so the cause was guessed.
A stage now notes that ([bench/timeline](../bench/timeline)).

1. **Row, 64 machines of one core.** Which phase grows in a steered step, on which machine, and is that CPU time of the ranks, of the agent or of the network, or a wait? One machine has no tunnels and no unlike hosts, so it can't say.
2. **Wide, 128 machines of eight cores.** How far is the full-size run from the hardware's limit, and is it the same cause there?
