# Staging with a relay for stragglers, or relaying always

## The problem

A command applies only when every rank holds it, so one dead agent would hold up all commands. The ranks can pass entries on over
the simulation's communicator, but each broadcast is a collective that the step has to wait for. How often should they?

## Three policies

The two rivals are in `experiments/relay/`, as patches to the product.

| Policy | Staged | Broadcast when | The entry applies |
|---|---|---|---|
| **staged** (the product) | every node | some rank has lacked an entry for a whole ballot | at a later ballot, once hashes agree |
| **always** | the first node only | any ballot shows news | at that step |
| **eager** | every node | any ballot shows a difference between ranks | at that step |

The rivals are flattered: they assume that every rank could take what was broadcast. For a large array or a full ledger that is
false, and finding out would take one more collective.

## Measured

Steps of 25 ms, and `set` on a parameter at random times. A collective takes 0.05 ms on the fast network and 2.4 ms on the slow.
Latency runs from sending to hearing "applied", in ms. All three policies are paced as described below.

**In the simulator** (`python -m experiments.relay --simulated --seconds 10 --rounds 1`): 8 nodes, no noise and almost no CPU time.
Each cell is the step time added, then p50 / p99. At 4 a second there are only about 30 commands, so p99 is the slowest.

| Network | Commands/s | Agents | staged | always | eager |
|---|---|---|---|---|---|
| fast | 4 | healthy | 0.0%, 23 / 32 | 0.0%, 23 / 33 | 0.0%, 23 / 32 |
| fast | 4 | one dead | 0.0%, 73 / 83 | 0.0%, 23 / 33 | 0.0%, 23 / 33 |
| fast | 2,000 | healthy | 0.0%, 23 / 64 | 0.2%, 22 / 64 | 0.0%, 21 / 64 |
| fast | 2,000 | one dead | 0.1%, 74 / 97 | 0.2%, 22 / 64 | 0.2%, 23 / 64 |
| slow | 4 | healthy | 0.0%, 36 / 49 | 0.7%, 42 / 151 | 0.0%, 36 / 49 |
| slow | 4 | one dead | 0.6%, 95 / 182 | 0.7%, 41 / 147 | 0.7%, 40 / 144 |
| slow | 2,000 | healthy | 0.0%, 54 / 74 | 1.8%, 106 / 186 | 1.7%, 52 / 90 |
| slow | 2,000 | one dead | 1.8%, 133 / 205 | 1.8%, 103 / 187 | 1.8%, 101 / 170 |
| slow | 4 | the first dead | 0.6%, 95 / 182 | nothing applies | 0.7%, 40 / 144 |

**On real processes** (`python -m experiments.relay --seconds 4 --rounds 3 --jobs 2`): 4 nodes, ranks that sleep, and the delay in
the communicator only. Each cell is the step time added, broadcasts a step, then p50. The 32-core EPYC machine had a load average
of 32 to 51 from other work. Cases with next to no steering work read from -2% to +11%, so the step times show only large effects.

| Network | Commands/s | Agents | staged | always | eager |
|---|---|---|---|---|---|
| fast | 4 | healthy | +2%, 0, 40 | 0%, 0.06, 38 | -2%, 0, 35 |
| fast | 4 | one dead | +2%, 0.06, 91 | +1%, 0.06, 38 | 0%, 0.06, 37 |
| fast | 2,000 | healthy | +16%, 0, 86 | +26%, 0.60, 128 | +28%, 0.29, 81 |
| fast | 2,000 | one dead | +20%, 0.38, 232 | +30%, 0.56, 145 | +24%, 0.42, 146 |
| slow | 4 | healthy | +1%, 0, 45 | +3%, 0.07, 45 | +3%, 0.01, 42 |
| slow | 4 | one dead | +3%, 0.07, 110 | +3%, 0.07, 44 | +7%, 0.07, 42 |
| slow | 2,000 | healthy | +21%, 0, 100 | +41%, 0.23, 228 | +40%, 0.16, 113 |
| slow | 2,000 | one dead | +33%, 0.21, 278 | +38%, 0.25, 231 | +37%, 0.20, 203 |

Every storm row is far over the budget, with any policy. A storm costs a rank about 1 ms of CPU a step, or 4%. The rest is probably
ranks waiting for cores that the storm's own clients, gateway and agents were using, but that is not shown: it needs a quiet
machine. Run alone on the same machine, the healthy staged storm on the fast network added 6% and 9%.

## The choice: keep staging

- A healthy run made no broadcast in any case, at any rate. That is the usual state, and step time is the promise.
- Relaying always is no quicker when healthy, though the design expected it to save a step. It stops altogether when its one staged
  node is lost, so it would need an election too.
- The price is two steps more latency while an agent is dead. Eager removes that, and is the one to revisit. But ranks vote at
  slightly different moments, so under a steady stream it broadcasts when nothing is wrong, and it needs the further collective.

## The relay had to be paced

Measuring showed that nothing held the relay to the budget. With one dead agent, the slow network and 100 commands a second, in the
simulator:

| Rule | 5 ms steps | 25 ms steps |
|---|---|---|
| Relay whenever a rank is behind; charge at most a step's budget | +12.4%, p50 41 | +4.3%, p50 85 |
| The same, but only while the commands' account has credit | +12.4%, p50 41 | +4.3%, p50 85 |
| That, and charge the true time | +4.4%; most commands not applied in 2 s | +4.3%, p50 85 |
| Wait until 0.4 of the budget has paid for one collective | +2.0%, p50 93 | +1.7%, p50 131 |

My first guess was to charge the true time. But the relay's cost is then taken for the cost of the commands, and they starve. The
last rule needs no account: the least time that any rank waited in the ballot is what a collective costs, and all ranks know it.
It counts a broadcast as one collective; over MPI it is two, the length and then the bytes.

## Then it starved the commands

Behind a cut station on busy cores, ranks applied nothing for 2 s (`recovery.md`). Relays had since been charged to the commands'
account, and 0.4 of the budget is more than that account earns at short steps. So while its credit is low, they now get a quarter
of its income. `python -m experiments.relay.share`, with 36 commands a second that take 0.4 ms each; simulated, one seed:

| A collective, ms | Median and worst wait before, s | After |
|---|---|---|
| 0.3 | 1.23, 2.10 | 0.26, 1.35 |
| 1 | 1.22, 1.93 | 0.09, 0.78 |
| 3 | 1.25, 1.86 | 0.16, 0.78 |

The 0.78 s is the time to notice the silence. The nine lighter cases did not change.
