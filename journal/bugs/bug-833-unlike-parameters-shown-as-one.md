# Bug 833: parameters that differ between ranks are shown as one value

State: open

The project's [own records](../inputs-that-arrive.md) admit it. If a solver assigns a parameter differently on two ranks, `values` gives one rank's. The status names the problem after the next ballot.

**Cause.** One node answers for all.

**Why it is open.** A model weighed two cures on paper, and built neither. The answering node has the same bytes whether or not another differs. So a reply can be sure only by asking every node,
and then no parameter could be read while any node is down. Refusing once the ballot has found a difference would leave the steps until then wrong, but would end the lasting case. That is the one to try next.

**Test.** `test_values_that_differ_between_ranks_are_not_shown_as_one` in `tests/rank/objects/test_likeness.py` is expected to fail.
