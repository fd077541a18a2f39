# Bug 1715: `writing` and `release` ignored a view of a subclass

State: fixed

A model found it with unyt's arrays around part of a shared one. 55 to 134 of about 570 replies held a later step's value, and the status then blamed the solver.

**Cause.** The pool followed one link of `base`. NumPy shortens that chain only between arrays of one class.

**Fix.** `Pool.find`, `Pool.is_in_place` and the native `give_back` follow the whole chain.

**Test.** The two tests with `WithUnits`, in `tests/frames/test_in_place.py`, failed before.

**Cost.** None that could be measured.
