# The simulator generates solver programs

## The problem

The simulator had one toy solver, and its first 60 seeds reached none of the 12 functions of `rank/undo.py`, and 2 of the 14 of `rank/schedules.py`. Bugs of resumes and replays were
found by hand, one program at a time, and their fixes made new ones.

## The design

A seed draws a solver's habits: whether it agrees, binds late, lends its arrays, has an `on_edit` or a reaction that fails, and when it deletes and declares objects again.
Every command, effect and step feeds into its state. Users send commands, groups, schedules and cancellations, also as a job ends. Jobs end with `last`, end without it, die, or end
with every gateway dead. The next starts from any checkpoint, perhaps with skips or on other ranks. When an attempt is refused, the trial takes the cure that the message names.

| Oracle | What it misses |
|---|---|
| A replay of the log, as the forking trials use | Whatever the run and its replay both get wrong, since they share all their code |
| A model of each command, as Abacus has | Nothing, but the solver's physics would be written twice |
| **The same solver on a plain stand-in for the library,** driven by the history that clients see | It takes the history's word for a rejection and for whether a group was undone |

So every attempt that ends in good health, and replays from the start and from six checkpoints, must match the stand-in at every step. The last of these oracles found the write that reached
another object, on which the run and its replay had agreed.

## What it found

| Mistake | How often |
|---|---|
| `close()` returned effects that a failed reaction had left over, which a longer attempt gets a step later | 3 seeds of 120 |
| A reaction's `per_step` held commands back from the last `apply` | 2 of 30 |
| Two attempts closed at one step, and the first one's checkpoint heard the commands' effects in two turns | 2 of 90 |
| After a skip of the command that replaced an object, a write for the new one reached the old one, and stayed `applied` | 3 of 145 |
| The same for a scheduled action, which the first fix had missed | 3 of 1,000 |
| A failure that was saved while its first rank's node was silent named other ranks, so the run's own checkpoint was refused | 6 of about 270 |
| An action that `close()` had run stayed in the history, though after a skip it was no longer due | 1 of about 270 |

All are fixed. Since the last fix, 150 seeds and the seven that had failed last have passed. A seed takes about 2 s of a busy core.

## Wrong turns

- The first check let an attempt that passes `last` leave commands to `close()`, since the states still agreed. It missed the second mistake above until it forbade that.
- Noting the functions that are reached with `sys.setprofile` made the quick batch take four minutes. Each function is now wrapped only until its first call.
- Any change of timing gives a seed another story, so a fixed list of seeds would lose its rare branches. The quick batch goes on until it has reached every function and method of `undo.py` and `schedules.py`, and each listed outcome.
- A killed rank could leave its 60 s watchdog running on the real clock. That ends its worker, which is probably why a long batch never finished. The simulator now switches it off.

It leaves out large arrays, writes by id, parameters that only some ranks have, the `"stop"` effect, takeovers from a live job, and logs of earlier formats.
