# The end of a step in C and Fortran, and what tested it

## The calls

`livesteer_end_step` takes a callback that fills an array, since the library may ask for the values more than once.
Fortran has a generic with three forms: no reduction, a function, or a subroutine that fills an array.
Requests are taken with `livesteer_next_request`. A callback for each would have looked like a handler that may not fail.

The manual's loop went from 18 lines to 12, and the tutorial's additions from 15 to 14. The C and Fortran examples are no
shorter: their step's end lost 3 lines and 1, but each gained a function that works out a real `dt`.

## Cost

`experiments/embedding/overhead.py 3`: one rank on a quiet core, 50 ms steps that empty the caches, boxes of 16 x 16 that
swap at every step, and a regrid at every fourth. The load is 100 windows and 4 writes a second, with the budget raised.
Thread microseconds a step, from single runs:

| | Unsteered | Quiet, at first | Loaded, at first | Loaded, with this change alone | Quiet, now | Loaded, now |
|---|---|---|---|---|---|---|
| C, 4 boxes | 5 | 776 | 915 | 860 | 665 | 839 |
| Fortran, 4 boxes | 8 | 794 | 944 | 979 | 692 | 889 |
| C, 3,500 boxes | 5 | 1,110 | 12,590 | 11,110 | 621 | 4,002 |
| Fortran, 3,500 boxes | 8 | 1,388 | 39,665 | 11,394 | 770 | 5,553 |

The worst gap was Fortran's. It binds each patch with its strides, and Python made those views one at a time. They now
take the path that C's pointers do. The same change stopped a write from searching all patches for lent memory, which is
C's gain. "Now" also has the native copy of listed patches and the leaner boundary, which were built at the same time.

Having the shim call the proposal, in place of ctypes and an array, was a wrong guess: it gained nothing that shows. It
stays because it is no longer. With 4 boxes, a quiet step keeps a frame and wakes the agent, and that is most of its time.

## What the generated solvers found

`tests/simulator/one_call.py` has solvers that compute the same with either form. Each attempt and replay draws its form,
and the reference always uses the three calls. Their `dt` depends on every value that a command can write.

| Fault | Found by |
|---|---|
| The solver was asked for its proposal between a command and its reaction. BMI's runner then overwrote the new value, and the command was `applied` | Reading, then seeds and two tests of BMI |
| A reaction's error left `end_step` before the step was shown, so a run could lose its last step | Reading, then a seed |
| A request in a group ran its check again. If that raised on one rank, only the others queued it | One seed in the first 140 |
| In C, bounds that came before the layout's callback ended the solver | Reading, then a test |

The first 400 clean seeds proved less than they seemed to. A planted bug that took no write back passed 7 seeds of 7, and
did not fail within the test's time: with about one command a step, two seldom shared a vote. With bursts of commands, and
an `on_edit` that refuses on one rank, it fails 5 of the first 7.

That hook at first also refused the undoing of a failed handler. The library rightly reported that the write stayed, and
the reference, which assumes that undoing works, was wrong.

With real processes, `python -m faults --one-call` ran nine of Abacus's trials with 148 faults, and no reply or command
was wrong. `abacus-timers` with seed 462718 got stuck: a client saw only 9 of the 12 steps that it needed in 60 s. The
machine's load was over 50. That seed then got stuck with the three calls too, and at f1502234. No quiet run was made.
