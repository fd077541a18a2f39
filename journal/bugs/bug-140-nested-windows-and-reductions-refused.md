# Bug 140: nested windows within the limits failed, and reductions are refused at 50,000 boxes

State: partly fixed

A model found the first, testing queries. The second was a known limit.

**Windows are fixed.** A node sent every level's samples, covered or not, so the largest window passed the 24 MiB of one answer. Where a node's levels hold more
values than the window has samples, and over 262,144, it now leaves out those that its own finer levels cover. The test is
`test_the_largest_window_can_be_had_of_levels_that_cover_each_other` in `tests/views/test_sizes.py`, and the script passes. Such windows take two more passes over their samples.

**Reductions are not.** The finer levels' outline goes to every node in one question, at 56 bytes a box, so two million patches would be 100 MB for each
node. Raising the limit only moves it. Each node should get just the boxes that meet its own, which needs questions that differ by node, and the tree has none.

A later attempt failed. With the limit lifted, sums over a chequerboard of finer patches on 16 nodes in one process were right, at these costs in CPU time on a busy machine:

| Finer boxes | Question | Gateway's loop, each round | Whole query, fine patches beside their coarse ones | Whole query, patches dealt at random |
|---|---|---|---|---|
| 51,200 | 2.9 MB | 0.04 s | 0.2 s | 2.5 s |
| 204,800 | 11.5 MB | 0.2 s | 2.2 s | 51 s |
| 524,288 | 29.4 MB | 0.54 s | 20 s | Not finished within the trial's 150 s |

So questions that differ by node would not be enough. The gateway sorts every box on its loop, which would soon be silent for the 0.7 s that drops its links, and each tile of a coarse patch
tries every box near its node, which is quadratic. Letting a node cover its own cells, and sending down only the boxes over another's, was counted but not built: it leaves none in the first layout and 94% in the second.
A fix needs all three: a question for each node, an index of boxes in the kernel, and outlines compared off the gateway's loop. The limit stays.

The refusal is prompt and names its cause, and `tests/views/test_sizes.py` has a test that is expected to fail.
