# Added step time by turns, on one machine or many

On many machines, whole bare and steered runs differed by 10%, so they could neither prove nor disprove 5%. The twins of
`bench-overhead.md` and `overload.md` freeze or re-pin processes several times a second, which can't be done across machines.

| Method | Interval | Fate |
|---|---|---|
| Whole runs | About 10 points on many machines | Kept in `bench desk`: it alone counts idle roles and the solver's work |
| A frozen twin | 1 to 3 points, on one machine | `experiments/speed/twin.py`. Its pauses gave the budget credit and drained backlogs |
| A twin that swaps cores | 2 to 7 points, on one machine | Last in b81dfb5, as `bench/overload.py`. It needed twice the cores |
| Turns within one run | 2.4 to 4.8 points in 200 s, on 32 to 40 machines | `bench turns` and `bench stage` |

Turns follow Unix time, so the load needs no channel. Only rank 0's clock decides: if every rank voted, one with a late
clock would switch the run back. The wish travels as a negative dt, so only a switch has an extra reduction.

Cycles are kept by when they begin, since keeping those that end in time favours short ones. Neighbouring differences
share a bare turn, so the plain t interval is too narrow by a factor of 1.15; a test checks the coverage on made-up logs.

## Readings

One-core virtual machines, each with 4 ranks of 488 patches of 36x36 and the agent; three gateways; 5 s turns.

```
python -m bench stage ... --placement shared --work 5 --turn 5 --turns 20 --phase none --phase standard --phase control
```

| Machines, commit | Load | Turns | Bare step, ms | Added, % | Status showed, % | Served of offered, a second |
|---|---|---|---|---|---|---|
| 40, 36f0328 | One query a second | 20 | 160 | 5.0 ± 4.8 | 0.8 | |
| | Standard | 20 | 177 | 4.9 ± 3.1 | 2.9 | 405 of 407 |
| 32, a4e7c8c | One query a second | 19 | 166 | -1.3 ± 2.6 | 2.3 | |
| | Standard | 19 | 169 | 5.2 ± 2.5 | 4.4 | 345 of 402 |
| | Control: both turns bare | 19 | 172 | 0.3 ± 2.4 | | |

The 32 were the 40 less the 8 that had used most CPU for the same work. No answer was wrong. Steered throughout, the 40
served all of a 20 s standard load, at a p99 of 104 ms. I read every machine's counters once during their standard load,
which may have slowed one turn. A rehearsal on 11, at 64 ms steps and 100 queries a second, read 7.0 ± 2.4 from 4 turns.

**The aim of ± 1 was missed.** A turn's figure has a standard deviation of 4 to 9 points, the control's included. A step
waits for the slowest machine, and these share their hosts: the same work took one of them 40% more CPU than another.
At 4.5 points, ± 1 needs about 110 turns, or 18 minutes for each load.

I guessed that a few outliers made the noise. On these logs, a turn's median cycle, its least cycle and a trimmed mean
over turns narrowed the interval by half at best, and in the last three rows hardly at all. They could also hide a rare
cost of steering, so the plain mean stays.

## Biases

- Idle roles run in both kinds of turn. An idle agent took 0.2% of its core, which the figure leaves out.
- The budget sees a bare turn as one long step. On the 40, the median wait rose from 19 ms one second into a turn to 45
  at three seconds, against 47 when steered throughout. So saved credit seems to outlast the default second, and a turn
  then serves a little more, and costs a little more, than a steady run. On shared cores use `--turn 8 --settle 3`.
- A command that isn't applied in its own turn waits out a bare one, so a storm's confirmations mean little here.
- A gather that outlasts a turn is given up and begun again. For a whole one, use the phase `whole-gather`.
