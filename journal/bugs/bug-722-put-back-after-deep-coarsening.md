# Bug 722: after a deep coarsening, a gather that was put back left cells on its edge alone

State: fixed

A model found it, testing the fix of [bug 701](bug-701-put-back-invents-values.md), which caused it. After cells had grown 16 times, the outcome was `partial`, though the gather held all that was needed.

**Cause.** Only four cells around the region were sent, whatever their level.

**Fix.** Half of a coarsest cell is sent, which is as far as a selected cell can reach.

**Test.** `test_a_coarse_cell_on_the_regions_edge_gets_all_the_fine_ones_that_it_has_replaced`, in `tests/client/test_put_back.py`.

**Cost.** On a mesh of many levels, a small region's command is larger.
