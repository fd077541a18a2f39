# Bug 1960: a map that release 0.2.0 had cut short looked whole

State: fixed

[The project's records](../what-a-result-covers.md) admitted it. In that release, a resume could leave a forgotten track's stored map without its last steps.

**Fix.** If a map of format 5 ends earlier than the step before its `forget`, the reply names the steps between as missing.

**Test.** `test_a_forgotten_tracks_map_of_format_5_names_the_steps_that_it_may_lack`. The released stores in the tests still read whole.

**Cost.** A solver that left those steps unpublished stored the same bytes, so its map of format 5 now needs `allow_partial=True`. That is the safe error, as in [bug 745](bug-745-last-steps-lacking-unnamed.md).
