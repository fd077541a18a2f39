# Bug 706: an array on faces passed as fitting if it had the cells' shape

State: fixed

Found by a model, testing release cdf9a99a. A `set` then raised `IndexError` in `apply`, and ended the job.

**Cause.** Shapes that had fitted were remembered for the whole object.

**Fix.** They are remembered for each association. The unstructured mesh's own way round this has gone.

**Test.** `tests/commands/test_surviving.py`.

**Cost.** Reading a field went from 0.66 to 0.69 µs.
