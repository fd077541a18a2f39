# Bug 514: a background `timeout` that kept its script's input lost its solver's save

State: fixed. Scripts now go outside `livesteer run`: see [the rule](../launch-signals.md). The rest of this page is about the earlier design.

Found by a model, trying to break the fix of [bug 502](bug-502-timeout-kills-before-its-limit.md), which caused it. A trap passes SIGTERM on to `timeout 1h solver &`, in a loop that reads its cases from a file.
The solver was told twice, and lost its save with status 0, four times of four. Release 8e7a9b2 saved three times of four.

**Cause.** bash leaves a background command the script's input where that is redirected. The launcher took it for a foreground one, and told the solver directly.

**Fix.** The launcher goes through `timeout` wherever the script's input is no pipe. It also looks at the readers of both outputs, and no longer takes `tee -i` for a background command.

**Weighed.** Going through `timeout` again unless it has `-k` would mend all of this. But it cut 4 saves of 16 short with a plain foreground `timeout`, which seems the commoner script.

**Cost.** Under a trap, a foreground `timeout -k` in such a loop now has its clock started by SIGTERM, as it does in a pipeline under `set -m`.

**What is left.** A loop that reads from a pipe, and `set -m`.

**Test.** `test_a_timed_background_solver_that_keeps_the_scripts_input_is_told_once` in `tests/found/test_scripts_that_feed_or_time_their_solver.py`. Two cases failed before and pass, and the loop on a pipe is expected to fail.
