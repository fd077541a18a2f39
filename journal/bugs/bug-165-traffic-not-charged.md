# Bug 165: an ordinary code on separate machines added 6 to 11%, and was charged 4

State: partly fixed

Found by a model, in the benchmarks. Five runs on two machines read 5.9 to 10.9%. The suspected cause was the kernel's work on
steering's packets, which no process's clock shows.

**Fix.** An agent with a link to another machine reads the time that its ranks' cores have spent in interrupts, takes the
network's share by their number, and charges one interrupt's worth for each packet of its own socket. So the price is measured,
and is nothing where interrupts land on other cores. Gathers' sockets are not counted.

**A failed try.** The agent's share was first its packets over those of all the interfaces. With hosts in network namespaces it
could not see the solver's own packets, took all their interrupts for its own, and charged 52% on an idle run.

**What was seen.** With six hosts in namespaces and 300 queries a second, the agents' whole charge rose from 0.03 to 0.09%.

**Measured again** with `python -m bench stage`, on three hosts in network namespaces with TLS: a node of two cores, a gateway with its station, and a client. Saltmarsh had 488 patches a rank and steps of 18 to 30 ms.
Added time is by its own clock, steered and bare by turns, with a 95% interval. Others used the machine's other cores. The charge is from a phase with steering always on.

| Case; queries a second | Served then | Charged, % | Added, % | Seconds of turns |
|---|---|---|---|---|
| Ordinary, two ranks; a bare control | | | -1.0 ± 3.6 | 50 |
| The same; 110 | 97 to 100% | 4.4 to 4.7 | 4.1 ± 2.2 | 170 |
| The same; 400 | 36% | 4.2 | 8.1 ± 3.1 | 90 |
| Tuned, one rank; a bare control | | | 1.6 ± 9.5 | 30 |
| The same; 600, in two runs | 100% | 3.8 to 4.2 | 9.4 ± 4.6; 1.5 ± 2.8 | 110; 90 |

At the rate that the budget admits, the ordinary case adds what it is charged. The third row is the instrument's: a bare turn earns income too, so 98% was served in turns, which is 2.7 times what a real run gets.
That doesn't explain the first report, whose load was all served. The tuned runs disagree with each other, so they prove nothing. Nothing was shown to be over, and no price was changed.

Such hosts do the receiving in the sender's thread, so they can't show the bug. **It was not checked on real machines,** and a charge
so small suggests that packets are not the whole cause. Cold caches and a virtual machine's wake-ups remain suspects.
[Bug 426](bug-426-standard-load-adds-over-five-percent.md)'s timers point at caches that an agent shares with the ranks.

**Test.** `tests/core/test_traffic.py`. `tests/races/test_beyond_the_budget.py` shows, as an expected failure, that a cost which
no clock sees is not limited.

**Why no charge is left to make.** Cold caches and the kernel's work on packets lengthen the solver's own steps. A run that is always steered has no bare step to compare with, and a solver whose work has grown looks the same.
So only a price could stand for them, and [prices served a fifth of the load](../measured-budget.md). What can help is speed work: fewer wakes and bytes for each query.
