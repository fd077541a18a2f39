# Bug 1234: a rejected write calls `on_edit` in the run, and not in a resume or replay

State: fixed

A model found it, and release cdf9a99a has it too. Its `on_edit` refused one rank's patch, and elsewhere noted which of two fields was the newer. A resume and a replay then silently had another state.

**Cause.** Ranks call `on_edit` to find out whether they can write, so some have called it by the time that another refuses. A later attempt only repeats the refusal.

**Fix.** A resume or replay stages such a write again, which calls `on_edit` with the same rows, and then drops it. The write stays `rejected`, whatever `on_edit` now does.

How often the run called it still depends on its batches: numbers that are written on trial, and put back, are announced again. The last call for each row is the same.

**Test.** `test_a_replay_calls_on_edit_as_often_as_the_run`, in `tests/races/test_builtin_writes.py`, failed before in all four cases. The finder's script passes.

**Cost.** A repeat of such a write costs what the write did.
