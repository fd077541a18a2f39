# Bug 441: a group whose reaction deleted an object said that all its commands ran

State: fixed

Found by a model, testing compiled solvers. A reaction declared the mesh anew. The group's write to the old one never ran, later commands did, and the outcome was `missed`. Release 8e7a9b2 has it too.

**Cause.** A group ended at a command that was rejected on the way, but not at one whose object had gone.

**Fix.** Either ends it. It is `failed`, and the error names the command and those that did not run. What came before stays, since the solver's own code has run. Giving the write to the new object was rejected, as a single command isn't either.

**Test.** `test_a_group_does_not_say_that_a_command_ran_on_a_deleted_object`, in `tests/embed/test_changing_objects.py`, which was expected to fail.
