# Bug 338: bounds that weren't true gave a wrong maximum

State: partly fixed

The project's records admitted it, and a model showed it with a solver of its own, in both lanes: 80, where a cell held 1080.

Each patch that is read is now compared with its bound. If one exceeds it by over a millionth, the node answers again with no bounds. That mends bounds that are a step old in a growing field, or of the wrong field or sign.

**What is left.** A bound that is too low keeps its own patch from being read. If the others are true, nothing that is read shows it, and reading the rest is all that bounds save. A solver that can't vouch for its bounds should give none.

`test_bounds_that_are_not_true_spoil_no_maximum` in `tests/found/test_solvers_own_word.py` failed in three cases. Two are marked as expected to fail. **Cost:** a comparison for each tile that is read.
