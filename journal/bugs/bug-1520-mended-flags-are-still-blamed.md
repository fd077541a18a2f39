# Bug 1520: sums were refused for ghost flags that had been mended

State: fixed

A model saw the last check fail once, with seed 903 and the drifting solver. That record was not kept. Another model found this cause by reading, and reproduced the same error with that solver. Release cdf9a99a has the same code.

**How.** A mesh had a cell with two owners from the attempt's start, or for over 1,000 steps. One rank mended its flags. A client that had seen the mended step was still told that the cells overlap, in three runs of three. In the simulator that went on for up to 27 steps.
The check's solver slips at steps 144 to 149 of each 150, and step 144 has a checkpoint. So a resume can begin with such a mesh.

**Cause.** Ranks [meet before each look](../audits.md#ghost-flags-of-unstructured-cells) only for a while after a change. Otherwise the rank with new cells drops its verdict, and the others keep theirs until the next ballot. That is harmless only if the old verdict is sound.

**Fix.** A node reports an overlap, and no longer raises it. In a reply, "not yet audited" outranks that, so the question is asked again at a later step.
A sum over a region need not reach the rank that has changed, so it asks the whole mesh once more before it is refused.

**A first fix caused a worse bug, and was undone.** It had the ranks meet before each look for as long as a mesh was refused. A model, testing it, saw that stop an alarm on another mesh for good, in three runs of three.

**Cost.** A refusal waits for every node, and over a region it takes two rounds. Until the next ballot, the old verdict still stands if the mended rank is silent or has no cells left, and as the reason for a gap in a record over a region.

**Test.** `test_flags_that_one_rank_has_mended_are_blamed_by_no_other`, in `tests/simulator/test_changing_cells.py`. Six of its eight cases failed before. The real solver was then blamed in none of three runs. `test_a_doubled_cell_that_stays_makes_no_ranks_meet_and_stops_no_alarm` failed with the first fix.
