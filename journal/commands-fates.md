# Sharing handlers' fates without making ranks meet

A batch with one of the simulation's own commands ended in a blocking reduction, so that every rank knew whether a handler
had raised. Where reductions are slow, that emptied the commands' account (`commands-confirmation.md`). Where ranks drift,
it squeezed them together, and votes grew to their cap (`codes-drift.md`).

| Option | Result |
|---|---|
| A word in the next ballot | A checkpoint may come first, and one rank may take it alone. Without a message it can't know, so a resume would have to call a failed command applied, or a sound one unknown. Not built |
| Make `checkpoint` collective | It would hang programs that call it on one rank. Not built |
| Start the reduction at once, and finish it after the next ballot, or in `checkpoint` or `close` (chosen) | Its messages remain, and their CPU time is charged. Nobody waits for them |

A rank marks its record of such a command until the reduction ends. A gateway that hears every node needs no more, so the
usual confirmation is no later. One that doesn't saves outcomes only up to the first mark, and asks again.

`python -m experiments.speed.confirm_far`, three seeds of about 500 commands. The simulator's reductions take no CPU time.

| Step, reduction, ms; agents | p99 before (c5bbe94), ms | After | Over two steps and 50 ms |
|---|---|---|---|
| 150, 25; spare core | 707 to 759 | 226 to 231 | 3.0 to 4.5%, then none |
| 150, 12; shared | 240 to 249 | 235 to 241 | 0 to 0.2%, then none |
| 575, 25; shared | 815 to 825 | 793 to 814 | None |

The last two rows were far worse at e931819. Changes since then had already cured most of that.

## Under MPI it lost

With drifting ranks and five own commands a second, steering added 1.3 to 1.5% to the step with the blocking reduction, and 0.4
to 0.7% with the started one, in three pairs (`python -m tests.examples.measure drifting-own 4 1 --spin --side 256 --steps 800`).

But we had guessed that a started reduction ends by itself. With four MPICH ranks, a checkpoint on rank 0 hung while the others
polled for its file, since MPI makes progress only inside its calls. Waiting a second at most (efbfb22) cured the hang. A resume
from such a checkpoint could then call a failed command applied, with only a note of doubt. A point of step time isn't worth
that, so MPI blocks as before. Only a communicator that says it `overlaps` gets the new way, as Saltmarsh's sockets do, and
those are where reductions are slow.

The review also found that when an exception dropped steering with a reduction under way, MPI wrote into the freed array. Its
adapter now keeps such arrays. Keeping the request alone failed: mpi4py's doesn't hold its array.

A command with a check still takes a blocking reduction.
