# Bug 1417: a final map lacks a command that applied after the last `publish`

State: fixed

A model found it on real processes. Release cdf9a99a has it too.

**How.** An add was applied by `close()`, or at a last step that was not published. A query was then refused, but `tracked()` gave the map without it, with no step missed and no problem.

**Cause.** Tracks fold only at `publish`, and the reading of an ended run doesn't compare the map's index with the confirmed commands.

**Fix.** The last map of a run is compared with the commands that were confirmed after it. If one ran on an object, the map is refused without `last_kept`, and marked with it. That also covers a resume that ends before it has repeated a command. See [what a result covers](../what-a-result-covers.md).

**Test.** `test_a_final_map_that_lacks_a_command_which_close_applied_is_not_given_as_whole` and `test_the_map_of_a_resume_that_ends_before_a_confirmed_command_is_not_given_as_whole`, in `tests/past/test_last_faults.py`.
