# One call on Row: do real links agree with Far?

## The question, written before the run

On 64 one-core machines, four commands a second added 10 to 17% to a step of f1502234. Far, which is one machine with 20 ms added to each collective, says that the cause is the collectives that commands add.
With `end_step`, Saltmarsh adds none. But Far is a model: it has no tunnels on the nodes' cores, no maximum over 64 uneven hosts, and no lost time of their own.

So does removing the collectives remove that cost on real links, and what then limits the standard load there? Row is the smallest cluster on which the fault was seen.

## The run

Row had 64 machines of one core, each with four ranks and an agent, two stations, three gateways with etcd, and a client. Commit c928df7a ran first, and f1502234 straight after it on the same machines. There is one run of each.

```sh
python -m bench stage --ranks-per-node 4 --work 2 --run ordinary=turns-standard:1/150,turns/150
```

| Load | Commit | Step, ms | Served, % | Added, % | Status, %; its part for commands | Commands refused | Ack p99 | Collectives added to a step |
|---|---|---|---|---|---|---|---|---|
| Four commands and one query a second | f1502234 | 506 | 100 | 17.5 ± 11.3 | 8.2; 6.7 | 23 | Infinite | Not counted |
| The same | c928df7a | 464 | 100 | 5.1 ± 5.3 | 3.0; 1.5 | 0 | 115 ms | 0 |
| Standard | f1502234 | 487 | 98.9 | 20.6 ± 6.8 | 7.6; 4.4 | 37 | Infinite; the median was 6.8 s | Not counted |
| The same | c928df7a | 491 | **73.1** | **17.2 ± 6.7** | 5.7; 2.1 | 0 | 3.4 s; the median was 29 ms | 0 |

No answer was wrong by its witness fields. The served queries had a p99 of 1.9 s at f1502234, and 3.5 s now.

## What it showed

- **The collectives were most of the commands' cost.** Their charge fell to a quarter, and none was refused. The intervals are too wide to show the target of 2%, which needs about 600 s of turns.
- **The standard load still fails, and serves fewer queries than the release did.** I had expected the commands' saving to carry over to it. It added 17% with no collective of its own, while the status said 5.7.
  Refusing a quarter of the queries bought no saving that the instrument could see.
- **One machine set the step.** The median host lost 4% of its time to other guests and idled for 64%. The worst lost 31% and idled for 16%, and its ranks worked for 352 ms of a step where 141 was usual.
  So Row was more like Noisy than Far, but with one very slow node among many, which no rehearsal has.

## Leads, none of them tested

[A later trace](where-the-time-goes.md) bore out the first, and found little or nothing of the second and third.

1. Every millisecond that steering takes on the slowest core is on the critical path, and that core was 2.5 times slower than the rest. The other 63 had time to spare, so refusing queries that don't touch it saves nothing.
2. The tunnels' work for steering's bytes runs on the ranks' core, and is not charged (bug 165). Sending was measured at 2.5 to 3.8 CPU s for each GB on such machines, which is several times the agent's own cost.
3. The solver's reduction shares links and tunnels with a step's answers, so it may wait behind them. Far delays collectives by a constant, and can't show that.
4. Acks' p99 rose to 3.4 s once the status was over the budget, although refusing queries was meant to protect commands.

The next rehearsal should have many nodes of which one is slow, and a cost for each byte on the ranks' cores.
