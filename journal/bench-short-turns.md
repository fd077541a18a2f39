# A sharper figure for added step time

## The problem

The claims are 5% and less, and at 61162b4 the Desk's figure was too noisy to test them. Turns lasted 3 s or more and
switched only at the end of a regrid cycle, so a minute gave ten differences. Ranks waited on sockets, where users' ranks
spin under MPI. Waits were also taken during turns, although a budget saves up while a turn is bare.

## What `bench table` does

- Turns last 0.66 s at 25 ms steps, and about eight steps when steps are long. They switch at any boundary, so a turn may
  hold one regrid more than its neighbour. Each step therefore counts by its distance from the usual time of its kind.
- A turn's length is changed in its ninth digit or so, to make one begin at the load's start. Waiting for the next even
  turn would cost up to 14 s at 800 ms steps.
- Waits and the share served come from a separate phase with steering on throughout. In two Desk runs at 580f321 the
  tuned case served 69% and 88% in that phase, and 92% and 98.5% in turns. So turns would have hidden most of the refusals.
- An overload's turns drop a whole second at their start, in which it spends the saved credit.

## Readings

Standard load at steps of 17 to 26 ms. Percentages with 95% intervals.

| Machine, commit | Case | Seconds of turns | Added | Direct |
|---|---|---|---|---|
| 32-core VM, 16 ranks, 1a8dd7c | Tuned | 40 | 4.8 ± 1.4 | |
| | Control | 40 | 1.1 ± 1.6 | |
| | In-band | 20 | 7.2 ± 1.8 | |
| The same kind, 580f321, idle cores kept awake | Tuned | 16 | 5.3 ± 2.1 | 4.4 ± 0.6 |
| | Ordinary | 16 | 6.5 ± 2.0 | 6.5 ± 1.3 |
| | Control | 16 | 1.6 ± 2.1 | 0.7 ± 1.3 |
| 6 cores of a busy VM, 4 ranks, f2cbd50 | Ordinary | 60 | 9.0 ± 4.7 | 5.7 ± 0.8 |
| | Control | 60 | -0.3 ± 1.2 | 0.0 ± 0.3 |
| | Ordinary, by 16 pairs of whole runs in 5 minutes | | 9.5 ± 4.3 | |
| 32-core VM on an overloaded host, 2f48dd2 | Ordinary | 60 | 24 ± 15 | 24 ± 15 |
| | Control | 60 | -5.6 ± 8.4 | -5.2 ± 8.9 |

Every control includes 0. Whole runs agree with turns, but only within 4 points, and only at the small size: the one
attempt at the Desk size fell on the overloaded host, and read 17 ± 17.

**The aim of ± 1 in a minute is narrowly missed at 25 ms.** A turn's figure has a standard deviation of about 3.5 points on
a quiet host, which gives ± 1.2 in a minute. **It is missed widely at 100 ms,** where 40 s gave ± 2.8. I had guessed that
longer steps would be quieter, since more of the step is plain arithmetic. They were noisier, at 5.5 points a turn.

## Taking out the stencil

If the noise is the speed of the slowest rank's core, then that rank's CPU time in the stencil shows it. Ranks note that
time at each step, and take the maximum in one reduction at the next switch. Subtracting it gives the **direct** figure.

| Case | Added | Direct |
|---|---|---|
| Ordinary, 2 ranks, 9 s | 3.7 ± 10.6 | 7.0 ± 1.4 |
| In-band, Desk, 88 ms steps, 16 s | 4.7 ± 9.2 | 2.9 ± 0.9 |
| Tuned, Desk, 92 ms steps, 16 s | 5.0 ± 3.8 | 2.0 ± 0.7 |
| Ordinary, Desk, 91 ms steps, 16 s | 4.2 ± 8.0 | 3.7 ± 4.0 |

It is up to ten times sharper, and no help when the host takes whole cores away. It also removes real costs: caches that
steering has emptied, and a busy thread on the other half of a rank's core (`bench-neighbour.md`). So it is for tuning, and
claims use the plain figure.

## Mistakes

- The load first spun through the last millisecond before each send, since the event loop's timers are no finer. That is
  right for waits of a millisecond or two. But in turns it kept other cores busy only while steering was on, so there it sleeps.
- With `--work` given, no calibration ran, so 16 ranks compiled Saltmarsh's kernels at once in the middle of the first
  load. One process now compiles them first, and `reset` is compiled at the start too.
- Calibrating from two short runs at fixed work gave 90 ms for 100 and 654 for 800. It now takes median cycles, and its
  second run is near the step time that is wanted.
