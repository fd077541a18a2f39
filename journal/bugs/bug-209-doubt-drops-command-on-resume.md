# Bug 209: On a resume, a false alarm of a swap dropped a confirmed command

State: fixed

Found by a model, testing the library inside solvers. The first attempt ended with a command's +1000, and the resumed one without
it. The search for swaps starts afresh in each attempt, so it could refuse in the second what it had let through in the first.

A command that has run before now runs with every doubt about bindings set aside, in resumes and replays alike. That is right even
where the doubt is true: the solver is the same program, so the write goes where it went before. Queries are still refused. A command
whose saved error is one of the library's refusals meets the checks again. What is no guess, such as an array that doesn't fit, still
refuses any command.

Both resuming tests in `tests/found/test_search_for_swaps.py` failed before, and passed with this fix alone, while the false alarms
were still there. `test_no_doubt_about_a_binding_holds_back_a_command_that_has_run_before` in `tests/rank/bindings/test_own_memory.py`
plants a doubt, so it outlasts them. By hand, a log that the release wrote, with six commands of which the release had lost five to its bindings, replayed
to the same state. A field that such a command leaves on an array that the solver lacks refuses queries. It costs one pass over the objects for each repeated command.
