# Bug 246: a solver that halved its own `dt=Param(60)` was ended at 7.5

State: fixed

Found by a model, testing the fix of bug 85. The release had kept 7.5, against its promise that a parameter reads as its type.

**Failed attempts.** Keeping the fraction again brought bug 85 back. We then only improved the message, and called that fixed, though the run still ended. Rounding would change a
solver's data unasked.

**Fix.** No `int` is 7.5, but the type can give way. Once a run has passed a boundary, or has been resumed, a fraction makes the parameter a `float` and declares it so again. The solver reads
7.5, clients are told the type and may set fractions, and a checkpoint's float widens it on a resume. Ranks needn't do so at the same step. A `bool` takes the number's truth, and an array of
one number stands for that number. Before the first boundary there is no work to lose, so the declaration is refused as wrong, as an array that doesn't fit is at first and not later.

**Tests.** `tests/races/test_objects.py`, and `test_a_solver_may_halve_a_parameter_whatever_its_default` in `tests/rank/collectives/test_agreement.py`. Bug 85's script still passes.

**Cost.** A solver that assigns a fraction while it sets up must write `Param(60.0)`. A widened parameter stays a float. In C, only `type = 'int'` makes an int, and a fraction for it is refused as it was in the release.
