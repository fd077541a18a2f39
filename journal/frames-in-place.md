# Reading a solver's arrays in place

## The problem

A solver that owns its memory has its queries answered at the next boundary, so they wait for a step. Yet most solvers
leave their state alone for most of the next one.

## One mechanism

A lent array is a buffer whose generation moves when it is reused. An array in place is a buffer whose generation moves
when the solver calls `writing`. Readers already check generations after reading, so they needed nothing new. Such a frame
is no use to a gather or after a hang, so some frames are lasting: they copy these arrays, and are kept beside the others.

Stock commands say that they write. A simulation's own handler may write anywhere, so it counts as a write to all such arrays. The
frames that name them are a step old by then.

## A solver that doesn't say

We first meant to compare a sample only in the rank, at its next call. By then the agent has given a wrong answer. So the header
carries the checksum, and the agent compares it along with the generation. The rank compares it too, and then copies that field
for good, or every query would lose its frame. The generation seeds the choice of 64 cells, so a quiet corner can't hide a habit for long.
[Sweeps](frames-sweeps.md) look for the small writes that it misses.

Writing to a static field, or to a lent one, used to raise in the rank. It now has the same cure, and the status says so.

## Results

`python -m experiments.speed.in_place SIZE` asks the stencil example for 40 windows a second, on two ranks of a busy machine.
Waits are the median and p99 in ms, from single runs of 10 s.

| | Steps of about 20 ms | About 80 ms |
|---|---|---|
| As it is | 43 to 62; 132 to 179 | 197 to 252; 523 to 692 |
| In place, frames only when a ballot ends | 15; 68 | 21 to 37; 264 to 278 |
| Also between ballots of up to 3 steps | 3.6; 76 | 2.7; 17 |
| Also between ballots of up to 5 steps | 4.0; 55 | 3.8; 23 |

The second row surprised us. The example has no reduction, and its ballots spanned two to four steps, so the array was
readable for a part of one step in three. Frames now come at each step while ballots are that short. Longer ballots mean that ranks drift
apart, and their frames would be overwritten before all of them had one. The last two rows can't be told apart; 5 was kept
because ballots of 4 steps were seen now and then.

226 random trials of the simulator with an array in place, and `python -m faults --in-place storm` with 143 faults, broke no promise.
With the generation and the sample both disabled, the trials find wrong answers.
