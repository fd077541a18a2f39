# Bug 1705: a failed command was blamed for the proposal's `edit`, and a resume was then refused

State: fixed

A model found it with a lent diagnostic, and a handler that raised on one of two ranks. The outcome said that anything written to the diagnostic stays. A resume on one rank raised `UsageError`.

**Cause.** The ranks that had not failed proposed before the verdict, and that `edit` joined the command's list. A resume compares the lists.

**Fix.** `Bindings.run_hook` leaves out what the proposal and `on_access` edit. A command of format 6 or earlier keeps the old list, since its logged outcome has it. So such a log can still be refused on another number of ranks.

**Test.** `test_a_failed_command_is_not_blamed_for_what_the_proposal_edits`, in `tests/rank/commands/test_batches.py`, failed before.

**Cost.** A copy of a small set for each call of a hook among commands.
