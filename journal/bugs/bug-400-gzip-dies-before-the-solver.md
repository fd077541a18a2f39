# Bug 400: in `solver | gzip`, Ctrl-C killed gzip, and so the solver's save

State: fixed

Found by a model, testing launchers.

**Cause.** gzip catches SIGTERM in order to tidy up and die, so it counted as a handler.

**Fix.** A program that reads another handler's output, however far down the pipeline, is passed over. It ends with its input, or is told a second later.

**Test.** `test_a_solver_saves_though_its_output_is_compressed` in `tests/found/test_scripts_under_the_launcher.py`, which its finder saw fail.

That rule caused [bug 411](bug-411-only-the-feeder-is-told.md), and was replaced by a list of names.
