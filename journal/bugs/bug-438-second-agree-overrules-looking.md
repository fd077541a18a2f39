# Bug 438: a second `agree` made a boundary read arrays that the solver had been told not to bind

State: fixed

Found by a model, testing compiled solvers. 23 of 60 probes held the step before. Release 8e7a9b2 has it too.

**Cause.** Each `agree` casts a ballot, so a later one could make work due after `looking` had been false.

**Fix.** If that happens, one reduction in `apply` shows whether any rank was last told "no". The work then stays due until the next boundary. Ranks may differ in whether they ask, so none can decide it alone.
Casting only a step's first ballot would have delayed every solver that takes trial steps, and a solver that calls `apply` at every tenth.

**Test.** `test_binding_can_wait_when_the_boundary_is_not_looking`, in `tests/embed/test_changing_objects.py`, and `tests/races/test_agreement.py`.

**Cost.** That reduction, for solvers that call `agree` more than once between boundaries.
