# Bug 443: the launcher's hold took a second from a trap's grace, and ended before an inner script's trap

State: fixed

A model, testing launchers, saw `kill $!; sleep 3.7; kill -9 $!` lose a save of 3 s. A model reading the code found the second half, in which the solver was told twice.

**Cause.** The fix of bug 390 held every command for the same whole second, though the trap had told it already, or its script was held too.

**Fix.** A command that the launcher hasn't told goes on as soon as it has the signal. Under a held script, the second counts from that script's release.

**Tests.** `test_a_solver_goes_on_as_soon_as_a_trap_has_told_it` and `test_an_inner_scripts_trap_tells_its_solver_once` in `tests/found/test_scripts_and_solvers_take_turns.py` failed before, and pass.

**Cost.** A foreground solver waits a second for each script above it that has a trap. Two signals from one trap no longer merge.
