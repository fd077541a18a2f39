# Bug 74: overlapping patches went unnoticed

State: partly fixed

[An earlier check](../audits.md) has been added since this page was written.

A known limit, which a model repeated in three forms, testing queries. Each gave a whole reply that the manual says is refused.

**Beside a larger hole,** areas show nothing. Painting a window or a line now notices a sample that two patches hold, and a probe does too, within a nested level as well.
A maximum of a mesh with holes now compares outlines, as a sum did.

**Outlines of over 100,000 boxes** were not swept, for fear of the time. The sweep now skips the rest of a column once it has passed a box, and always runs.

**A copy on a node that has not answered** could not spoil a proof by area. Agents now report the area of their patches with each frame. If the last frame that all
reported has more than the domain, areas prove nothing for that mesh, so the reply waits for every node, and is refused or names the one that is missing.

**What is left.** A copy that is made after its node fell silent, or that lies beside a hole at least as large, still passes if the other nodes' areas fill the region. The replies of those
nodes are the same with and without the copy, so only asking the silent node can tell, and then no query would be whole while any node is down. I chose to keep that.

**A later attempt at the copy beside a hole failed.** Letting areas prove nothing for a mesh with holes catches it, but a sound mesh with holes then gives no whole reply while any node is down.
Asking only that the silent node's last cover miss the region is milder. On a sound mesh of 50,000 patches and 16 nodes, that cover held 1% of the other nodes' area if each had a block, and 62% if
patches were dealt at random. Both refuse right programs to catch a wrong one. Only comparing all outlines at every regrid would be exact, at the costs that [bug 140](bug-140-nested-windows-and-reductions-refused.md) measured.

**Tests.** The last two of `tests/views/test_outlines.py`, and the last two of `tests/races/test_one_step.py`, whose later copy and copy beside a hole are expected to fail. The script passes.

**Cost.** A maximum or minimum of a region with holes takes two rounds. An agent adds up areas whenever a layout changes.

**[The checking mode](../checking-mode.md)** compares all ranks' outlines at each step, and raises. An ordinary run is unchanged. See `test_a_patch_that_moves_onto_another_ranks`, in `tests/rank/checking/`.

[A check for ordinary runs](../checks-by-default.md) was weighed again later, and not turned on.
