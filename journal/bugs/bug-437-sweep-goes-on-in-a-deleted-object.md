# Bug 437: `publish` raised after an object in shared memory had been deleted

State: fixed

Found by a model, testing compiled solvers. The solver released or emptied a field and then deleted its object, and the next frame ended the run. Python solvers and release 8e7a9b2 have it too.

**Cause.** The sweep for unannounced writes is suspended between frames, and went on in the deleted object's field.

**Fix.** Deleting an object forgets the fields that its frames showed, which ends that sweep as it already ended the other.

**Test.** `test_the_run_goes_on_after_an_object_in_shared_memory_is_deleted`, in `tests/embed/test_changing_objects.py`, which was expected to fail.
