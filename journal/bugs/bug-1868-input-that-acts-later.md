# Bug 1868: A branch from the beginning is not refused for an input that acts only after its first step

State: open

A model found it by reading. Such a branch answers for another problem than its parent's.

**Cause.** The two runs are compared only at their first step.

**Fix.** None has been built. An input that acts only after the branch's first change can never be seen, since the parent has no such state. Before that, sketches at steps 2, 4, 8 and so on would see some. But each takes 5 to 290 ms for a field and adds collectives to an ordinary step of every run, so they would have to be paid from the budget. They would also refuse, in mid-run, any solver whose rounding grows on another number of ranks. Comparing the rows of inherited records in the gateway would cost the ranks nothing, and has the same second drawback.

**Test.** `tests/system/test_other_inputs.py` is expected to fail.

**Cost.** None.
