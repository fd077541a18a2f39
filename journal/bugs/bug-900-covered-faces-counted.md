# Bug 900: on a nested mesh, a maximum came from a covered face

State: fixed

A model found it, testing release cdf9a99a. Every sample in a box was 1, and `max` gave 5 from level 0, in a reply that was called whole. It takes a field on faces or vertices, a region, and three levels or a ratio over 2.

**Cause.** A region selects a face by the face's place, and a finer patch hides it by its cell's centre. The finer boxes were clipped to the question's reach, which has one finest cell to spare, so a centre half a coarse cell away looked uncovered.

**Fix.** On a nested mesh, the reach grows by half a coarsest cell along the field's staggered axes. The cover follows from the reach, so the node that holds the finer patch is asked too. Only lifting the clip would have missed that node.

**Test.** `test_reductions_count_each_part_that_shows_once`, in `tests/views/grids/test_nests.py`. With this fix alone taken out, 18 of its 32 seeds fail. The older random meshes had two levels, and finer patches that covered whole coarse ones.

**Cost.** Such a question may ask a few more nodes. Others are planned as before.
