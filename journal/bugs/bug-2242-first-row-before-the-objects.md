# Bug 2242: A branch's first row was stored as an error

State: fixed

A model found it in 3 of 6 plain branches on a busy machine. The series had a gap at the first step, and the alarm had missed that step.

**Cause.** A turn could be whole before the gateway had heard of the run's objects. That passing error was stored as the view's own.

**Fix.** The turn waits until the gateway has the declarations, from the ranks or from its store.

**Test.** `test_a_row_that_comes_before_the_list_of_objects_waits_for_it` failed before.

**Cost.** Such a row is stored a quarter of a second later.
