# Keeping a storm out of other clients' way

This design was replaced: see `commands-admission.md`. It runs at 61162b4.

Commands apply in log order, and each of 40 clients could have 64 waiting. So a storm held every confirmation for 2 to
6 s. Only the gateway can cure that: once an entry is logged, its place is fixed.

`python -m experiments.speed.confirm --nodes 2 --ranks-per-node 1 --spare --mix storm --command-rate 2000 --duration 6`,
30 ms steps, one run each on a busy machine:

| | Applied a second | Steps from ack to applying | A bystander's ack, p50 | Its confirmation, p50 and worst |
|---|---|---|---|---|
| 3f2bcd0, a limit for each client | 210 | 60 to 67 | 2 ms | 1,926 and 2,377 ms |
| Two batches open, and turns | 211 | 2 to 4, mostly | 2 ms | 95 and 268 ms |

## Choices

- **The limit is counted in batches, not seconds.** A rate times a target wait shrinks to nothing wherever the way round
  the log and the tree takes longer than the target. Two batches can't: a lane that is the only limit doubles.
- **Waiting at the gateway, for 0.25 s at most.** Room appears when a batch is saved, and a refused client can't know when
  that is. The wait first left commands with short deadlines in doubt, which the simulator showed. So a client that has
  just been refused now sends nothing with under 0.4 s left.
- **A side lane with its own limit.** With one count for both, 32 modest clients could shut the main lane, and one
  pressing client could shut out the modest ones while a step is stuck.
- **Each gateway measures only its own commands.** With a limit on the whole backlog, the gateway that saves a batch hears
  first and takes the room. Two more than the measure, at each of three gateways, cost a modest client a sixth step in
  the simulator, so it is one more.

One client's 8,000 pipelined parameter sets (`python -m experiments.speed.pipelined`), a second, first and second time:

| Step | Before | After |
|---|---|---|
| 5 ms | 4,527; 3,365 | 3,570; 2,896 |
| 30 ms | 5,330; 4,998 | 6,163; 5,133 |
| 30 ms, three gateways | 3,263; 3,795 | 9,345; 6,749 |
| 30 ms, agents charged | 2,895; 3,179 | 3,204; 3,297 |
| 145 ms | 2,620; 4,731 | 2,620; 10,492 |
| About 470 ms | 853; 1,861 | 953; 5,220 |

In one earlier run, the old gateway let a pipeline reach the log's limit of 4,096, which refused some of it for good.

Left over: slow steps take several batches to open the lane. And while saved credit lasts, batches are larger than can be
kept up, so the first backlog of a storm is longer than two of the later ones.
