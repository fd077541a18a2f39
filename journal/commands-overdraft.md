# Commands that waited 19 s for their ack

## The problem, and a wrong guess

On 128 machines the three members of the log were killed 6 s apart, and acks then took 7 to 19 s. We blamed etcd. But the
same timetable on one machine, with 2 ms round trips and host names, never cost a command more than 0.9 s
([log-members](log-members.md) has what that search found instead). Three things in the large run's results pointed elsewhere:

- In every episode the slowest confirmation came 0.4 to 1.1 s after the slowest ack. Saving an outcome needs the log, so it was taking writes.
- One command was acked at 54.5 s while older ones waited until after 60 s. An outage would have held all alike.
- With no fault at all, another run had a p99 of 2,178 ms, and its status charged commands 3.5% where 1.1 to 1.6% was usual.

So we suspected the commands' balance. At 350 ms steps it held 60 ms and earned about 20 ms a second, and the standard load
spent two thirds of that. A batch with a `refine` costs over 20 ms, and single steps of that run were 300 ms longer than their neighbours.
The first charge of that size becomes a loan, but a second goes to the balance, and takes 15 s to earn. In debt the ranks also
apply only one command a step, which is less than the load.

The gateways' logs of that run were not kept, so this is a cause that fits, and not a proven one. A gateway now logs when
commands wait for the budget, and when the log is slow to answer.

## A model

`python -m experiments.speed.confirm_wide --hiccup-chance P` runs the real roles in the simulator, with that run's step times
and costs. A hiccup holds the solver up for 300 ms while it finds its new dt after a refine. Each cell is 2,516 commands in three
seeds, at 375 ms steps: the ack's p99, and the slowest, in ms.

| Hiccups, of the steps that refine | No overdraft | Overdraft of 32 steps | Of 48 steps |
|---|---|---|---|
| None | 991, 2,716 | 38, 52 | 38, 52 |
| 3% | 1,019, 2,661 | 37, 49 | 37, 49 |
| 10% | 30,871, 41,736 | 29,396, 45,951 | 80,946, 96,071 |

Even with no hiccup, ordinary bursts ran the balance out. In the last row one seed has commands cost 4% of step time for minutes,
which is more than they earn, so they must wait. Traced alone, the other two seeds had p99s of 567 and 37 ms with the overdraft. We did not
find out why the overloaded seed is worse with the larger one.

The same run's acks took 3.3 s during a 20 GB gather, through gateways whose links were full. But queries through those gateways
had a p99 of 109 ms then, so neither the links nor the gateways' loops held anything for seconds. A gather does spend all that queries
leave, which commands would otherwise get. With `--gather --duration 60`, 755 commands had acks of 378 ms at the median and 19,676 at
p99 with no overdraft, and 11 and 36 with it. A gather of many minutes would still use the overdraft up, if commands cost more than their half.

## Options

| Option | Result |
|---|---|
| Larger savings for commands | Not built. Savings follow the step's length, which swings with regrids, and each swing would take the queries' surplus to refill |
| More loans | Not built. A loan stops costly queries too |
| Clip a large charge | The time was really spent, and nothing can tell a hiccup from a costly handler |
| An overdraft of 48 steps' income at every step length | At 50 ms steps it let a client run on after two commands of 100 ms, and a test of that failed |
| **An overdraft of 60 steps' income, for the part of a step beyond 0.1 s, and 15 s at most** | Chosen. It gave 37, 49 in the second row too, and steps of 100 ms or less are as they were |

The long-run share is unchanged, since the overdraft is repaid before anything is saved. The price is one burst: a client that
presses may use half of the savings and the overdraft together, which at 800 ms steps is 0.4 s, or half a step.
