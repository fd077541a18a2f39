# Where a command's steps go

This describes commit 61162b4 or earlier. Much of that design was replaced: see [commands-admission](commands-admission.md).

On 1,000 machines, confirmations took up to 3.2 s at 520 ms steps. To reproduce it we put four ranks and an agent on each
core, and gave one node two cores so that it votes early:
`python -m experiments.speed.confirm --uneven --work 28 --duration 50 --rate 200`. Each row is one run of the same 201
commands on a busy machine, so its p99 is the third slowest.

| | Step, ms | Applied at the 1st, 2nd, 3rd, 4th boundary | p50, p99, ms |
|---|---|---|---|
| 3f2bcd0 | 510 | 66, 105, 30, 0 | 665, 1,430 |
| New rungs, and bursts sent together | 512 | 78, 93, 26, 4 | 618, 1,667 |
| Those, three refines a step, and no timer in the agent | 492 | 103, 98, 0, 0 | 513, 1,023 |

A trace of one rank's batches, in 106 steps, showed:

| Suspect | Finding |
|---|---|
| A command arrives after the first rank has voted | The usual second boundary. The target allows for it |
| A `refine` ends the batch | 14 times, with up to six commands behind it. This is most of the third and fourth boundaries |
| The frontier is rounded down to a rung | 3 times. Rungs now start at the highest index of the ballot before |
| The budget's estimate | Never the limit here: 0.3 to 2 ms a command, against 39 to 73 ms of credit |
| Relays | None |
| Asking for outcomes, and saving them | 10 to 27 ms at the median, and 70 at p99 |

We had expected the budget. On the large run, with slower cores and relays, it may still have played a part.

Carrying small entries in the ballot itself would remove the second boundary. It needs about 30 floats an entry on every
step, so the ballot's width would have to follow the step time. It was not built.

## Wakes

An agent woke for each message of entries, for its own pacing timer, and for each gateway's question about outcomes. Now
gateways do the pacing, and one of them asks. With three gateways, 460 ms steps, no queries and 4 commands a second, an
agent woke 15.2 times a second before and 12.4 after, against 9.2 with no commands: from 1.5 wakes a command to 0.8.

## Slow reductions

On 64 machines the p99 was 523 ms at 150 ms steps, and on 192 it was 1.5 to 2.2 s at 575 ms. We expected a third ballot.
`python -m experiments.speed.confirm_far` runs the real roles in the simulator, with 1 ms links and ranks that vote up to half
a step apart. Each row is three seeds of about 500 commands, at e931819.

| Step, reduction, ms | Agents | p99, ms | Over two steps and 50 ms | Boundaries missed for the budget or a fourth refine |
|---|---|---|---|---|
| 150, 2 | Spare core | 215 to 218 | 0% | 0 |
| 150, 12 | Spare core | 224 to 229 | 0% | 0 to 2 |
| 150, 12 | Shared | 289 to 385 | 1.0 to 1.7% | 17 to 20 |
| 150, 25 | Spare core | 707 to 764 | 3.4 to 4.5% | 72 to 88 |
| 575, 12 | Shared | 799 to 823 | 0% | 0 to 2 |
| 575, 25 | Shared | 1,179 to 2,548 | 0.9 to 6.0% | 22 to 94 |

No boundary was missed for a rung. On a real local cluster with 121 ms steps, all 242 commands applied at the first or second.

**Third boundaries come from the commands' account.** A batch with one of the simulation's own commands ends in a reduction,
so that all ranks know whether its handler raised. Two of those in a second can empty the account, and every command then
waits for the debt. The real runs did not record what a reduction took, so this is a likely cause and not a proven one. Their
steps also vary, which the simulator's don't: a `refine` adds a regrid to the very step that it waits for.

| Option | Result |
|---|---|
| Refill the commands' savings before other accounts' | p99 256 to 284 ms in the third row. No gain in the fourth, and mixed in the last. Not kept |
| Carry the handlers' fates in the next ballot | It removes the reduction. But a checkpoint taken in between would call a failed command applied. See `commands-fates.md` |
| Let the question about outcomes cut an agent's rest short | 1 to 15 ms off the median with shared cores. Kept |
