# What charging everything cost the standard load

`python -m bench table --case tuned --case ordinary --step-ms 25 --step-ms 100 --nodes 1 --ranks-per-node 2 --patches 976 --steady 8 --turns 24 --no-replay`,
on four cores of a busy virtual machine, once each. The host kept back 5 to 8 of its 32 cores during the runs of 8e7a9b2, and under one during the later
ones, so the benchmark calls all of them unsound. Only the share served can be compared.

| Case | Served, %: 8e7a9b2; after | p99, ms | Ack's p99, ms | Charged, % | Added, % | Direct, % |
|---|---|---|---|---|---|---|
| Tuned, 25 ms | 100; 100 | 35; 48 | 37; 18 | 2.6; 3.8 | 25 ± 30; 5.9 ± 6.9 | 23 ± 30; 4.9 ± 1.9 |
| Ordinary, 25 ms | 100; 100 | 99; 112 | 36; 187 | 4.0; 3.8 | 3.9 ± 10.7; 3.1 ± 9.1 | 6.7 ± 6.2; 4.9 ± 1.6 |
| Tuned, 100 ms | 100; 100 | 45; 21 | 71; 19 | 1.4; 2.6 | -7 ± 11; -1 ± 12 | -6.7 ± 8.8; 3.2 ± 1.9 |
| Ordinary, 100 ms | 100; 100 | 171; 139 | 27; 38 | 2.2; 3.0 | 8.2 ± 8.3; 4.7 ± 12 | 10 ± 8.5; 3.4 ± 1.6 |

Commands are charged about twice as much, with Saltmarsh's refinements. The tuned case at 25 ms ended with the ranks answering. Its frames took 0.4 to 0.7 ms in another run, with the binding
that now counts, and the limit is 0.94 ms. That run kept its frames, with a p99 of 14 ms. The full Desk needs 24 cores, and was not run.

## The test of costly views

`tests/system/test_costly.py` had failed 4 times in 96 with four runs to a core. In 36 such runs we saw two causes.

- Once the slow view ran twice. Its frame's pin lasted 0.25 s and was renewed by the agent's loop, which a new table of a million points can hold up for longer. A view that has run for a while now gets 0.96 s.
- The test allowed under 10 steps between replies, and saw up to 8. Its solver sleeps, so a crowded core slows the agent and not the steps. That measured the machine.
  Now the view goes on until the other client has been shown twenty later steps.

After both changes, 60 such runs passed.

The full Desk then showed that the tuned case does lose its frames: see [bug 281](bugs/bug-281-tuned-case-loses-its-frames.md).
