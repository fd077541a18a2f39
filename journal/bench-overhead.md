# Measuring a few percent of step time

The claims are 2% and 5%, so the interval has to be about a point wide. Three methods were considered, and two built.

**Whole runs in turn** (`python -m bench desk`). Each round times a steered run, a bare run, and a replay of the same
commands with no network, over the same step numbers. It leaves nothing out, and it alone separates the solver's work
for commands. The guess was that an idle machine would make it precise enough. It didn't: with 32 cores to itself, a
5 s round at 25 ms steps still had a standard deviation of 5.2 points, and 12 rounds gave 6.3% ± 3.3 (commit dc2d7c2).
Bare runs alone ranged from 23.8 to 28.1 ms. An interval of ± 1 would take about 100 rounds.

**Blocks within one run** (`saltmarsh --alternate`) were not used here. During a bare block the agents still answer
queries, so their cost on shared cores falls on both sides and cancels, and the replies are stale.

**A twin that takes turns** (`python -m bench overhead`). Two whole simulations exist at once on the same cores, one of
them bare. Each is frozen while the other runs for 0.25 s, the load is sent only in the steered one's turns, and both
are timed by their own turns over the same steps. At commit d22f933, Desk, 25 ms steps, spare cores, six rounds of 3 s:

| System and load | Added step time | Standard deviation of a round |
|---|---|---|
| Livesteer, 400/s | 4.5% ± 1.2 | 1.1 points |
| Livesteer, 4,000/s | 9.5% ± 1.4 | 1.3 |
| In-band, 400/s | 8.1% ± 2.0 | 1.9 |
| In-band, 4,000/s | 106% ± 27 | 26 |

The bare twin's step ranged from 23.3 to 28.5 ms over the first line's rounds, and the ratio held. So the noise in
whole runs is mostly the machine's speed drifting over seconds, not luck in where a process's memory lands.

The twin is the method to use for small differences, and whole runs stay as the check on it, since it has biases:

- The solver's work for commands is included. Whole runs put that at -0.3% ± 2.6.
- The budget sees one long step in each turn, so agents on shared cores get somewhat more time than they would.
- Work left over from a steered turn is done in the bare one. Under overload that lets the backlog drain: at 4,000/s
  nearly every query was answered with the twin, and 50% to 99% without it.
- It has not been run with two bare simulations, to show that it reads zero.
