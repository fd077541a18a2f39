# Forcing: a series as one command

## Problem

A model that played a flood researcher loaded a hydrograph as a staircase of schedules. 288 took 50 s and 1,100 took 407 s, out of 1,000 slots that all users share. A tide curve could not be given at all.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where does the series travel? | In the entry, or as two large arrays beside the log, which backups and replays already carry | Many entries, which could be cut short halfway |
| Who checks it? | The gateway reads it whole, before it is logged | The summary of an upload, which knows its extremes but not whether floats increase |
| Whose model time? | The least of all ranks', by one more reduction a step | Each rank's own. Clocks may round apart, and then one rank returns an effect that guards a collective while another doesn't |
| How is it set? | As an ordinary `set`, through the applier | A direct store, which would have to repeat the rules for reactions, deleted objects and ranks that lack the object |
| Before or after the step's commands? | Before | After, so that a cancelled plan doesn't count at that step. But in a pause the value is set before the cancellation exists, and a replay would then differ |
| What does a checkpoint hold? | The points, until the run has passed the last | The entry's index alone, which an unsteered resume could not follow |

Interpolation is in Python's floats, with NumPy's formula, so that no machine's fused multiply-add changes a replay. It is clamped, so that rounding can't leave the declared range.

## Measured

Single runs, on three cores of a busy machine. The first column is `follow(...).wait()` on a paused Saltmarsh of four MPI ranks.
The second is the median of 4,000 boundaries on two MPI ranks with no steering network and warm caches, so a real solver pays more.

| Points | To apply | `agree`, `apply` and `publish` | `checkpoint()` |
|---|---|---|---|
| No plan | | 7 µs | 0.1 ms |
| 3 | 26 ms | 56 µs | 0.1 ms |
| 100,000 | 93 ms | 56 µs | 1.1 ms, 1.6 MB |
| 1,000,000 | 335 ms | 57 µs | 8.3 ms, 16 MB |

The extra reduction has not been measured on many machines, where it will be most of the cost. The solver's own can't carry it, since `agree` is not given the time.

## Files

Of 46 ways of saving one small table, the first reader misread one: with its columns swapped, it took the values for times. Headings now decide.
Reading the code again found another, that a row which began with `#REF!` was dropped as a comment.

## In the simulator

Generated programs now follow series and pause, and the reference interpolates with NumPy. With up to six skips in a resume, one seed in 150 found an older fault.
A skip had brought a timed action's moment forward, and `close()` had cancelled that action. A replay from just before the `close()` then rejected the cancellation, and stopped.

The test had taken 368 s. Afterwards, the one thing that it still waited long for was a seed that weighs schedules against the budget. Every eighth seed now does, and it takes 28 s.
