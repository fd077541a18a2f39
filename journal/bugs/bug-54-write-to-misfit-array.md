# Bug 54: A write to an array that doesn't fit was applied to the wrong cells

State: fixed

Two models found it, one testing commands and one with solvers of its own. After a `set_rows` that left one field bound to its old array,
`set` of particle 8 was `applied` and changed particle 5. Queries checked the fit, and writes didn't.

Checking in the handler would have left the write applied on the other ranks. So [all ranks now check first](../commands-agreeing.md): that
the array is the solver's, fits, is writable, and has the components of a scatter's rows. One objection makes the command or its group `rejected`.
A rank that holds no cell or point doesn't object. A write later in a group is checked again if a handler has run in between.

The first three tests of `tests/races/test_agreement.py` fail on the old code, and both scripts pass. The cost is a reduction.
