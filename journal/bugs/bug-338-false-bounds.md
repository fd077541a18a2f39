# Bug 338: bounds that weren't true gave a wrong maximum

State: partly fixed

[An earlier check](../audits.md) has been added since this page was written.

The project's records admitted it, and a model showed it with a solver of its own, in both lanes: 80, where a cell held 1080.

Each patch that is read is now compared with its bound. If one exceeds it by over a millionth, the node answers again with no bounds. That mends bounds that are a step old in a growing field, or of the wrong field or sign.

A bound that is too low keeps its own patch from being read, so ranks also audit them. As it hands over a stored field's bounds, a rank compares up to 16 stretches of cells with them, and goes round its patches at 1 MB a second.
One false bound ends the use of that field's on that rank, and the status says so. The check is exact, so it raises no false alarm, and a solver that works its bounds out wrongly is found soon.

**What is left.** A false bound is used until the audit meets it, and one that is false only briefly may never be met. Derived fields are not audited, since that would run their functions on the ranks.
To be sure of each reply, every patch would have to be read for it, which is all that bounds save. A solver that can't vouch for its bounds should give none.
[Ignoring all bounds](../ignoring-bounds.md) was built and measured. With four ranks on a core it served about a third of the standard load, so it was not kept.

`test_bounds_that_are_not_true_spoil_no_maximum` in `tests/rank/bindings/test_solvers_own_word.py` failed in three cases, and now passes. `tests/rank/objects/test_audits.py` has larger patches, and what is left, marked as expected to fail.
**Cost:** a comparison for each tile that is read, and the audit's reads.

**[The checking mode](../checking-mode.md)** compares every bound with every cell before each `publish`, and raises. An ordinary run is unchanged. See `test_a_bound_that_is_false_for_one_step`, in `tests/rank/checking/`.

[A check for ordinary runs](../checks-by-default.md) was weighed again later, and not turned on.
