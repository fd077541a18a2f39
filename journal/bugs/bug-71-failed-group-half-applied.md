# Bug 71: A group whose handler raised was half applied

State: partly fixed

The project's records admitted it, and a model testing commands repeated it: a handler raised on one rank, and the rest of its group still ran.

**Fixed.** Stock commands, and groups of them, [apply wholly or not at all](../commands-agreeing.md). After each of the solver's own handlers or reactions in a group, the ranks compare, and a failure on any ends the group on all.
And if the group's first own command fails, the stock commands before it are taken back on every rank. To the solver that is as if more stock commands had put the values back.
The ranks first agree that nothing rests on them: that no reaction has run, that the handler has edited no field, that no layout has changed, and that the cells and parameters are as the stock commands left them. Otherwise they stay, on all ranks. The error says which.

`test_a_group_ends_on_all_ranks_at_a_handler_that_raises_on_one` and `tests/races/test_failed_groups.py` show these.

**What can't be fixed.** In the script, which still fails, rank 0's handler appends to a list in a closure, and rank 1's raises. `test_a_handler_that_raises_on_one_rank_leaves_all_as_they_were` shows the same.
Any cure must either not run rank 0's handler or undo it.

| Way | Why not |
|---|---|
| Learn first that rank 1's will raise | Only running it can tell. If ranks took turns, the earlier ones would still have run, and a handler that communicates would hang |
| A trial run in a forked child | Handlers may use MPI, a GPU or files, which a child can't use or can't use twice |
| Undo it | Its writes may be anywhere in the process, or outside it. Putting back only fields would leave them at odds with the rest |
| End the job and resume with `skip` | That is exact, and any user may do it. Doing it unasked would end a run for a mistyped argument |

**The hang** is the same. A rank that raises before its handler's own collective leaves the others inside a call that the library never sees, on a communicator that isn't its own. MPI can't cancel a collective, and
the library can't join one whose kind and size it doesn't know. We weighed ending the job after 60 s, as for a reaction. But the others may only be slow, as in a handler that writes a checkpoint, and a run that would have gone on would be lost. A hung run
can still be inspected, and the traceback is logged. A `check` avoids both.
Only a handler's `steering.agree` could be rescued, by ending every own command with a reduction of the same shape. That would hold the ranks in step at each one, and was not built.

**Cost.** Each own command of a group but the last costs a reduction. Stock commands before a group's first own one copy their rows twice.

**Since format 4,** [the log states each fact](../history-states-facts.md). The outcome now says which fields were edited. Ranks that wait in `steering.agree` get an error, and a hang in the solver's own collective ends the job after 60 s. What the handler did to its own variables still stays, which is a stated limit.

**Since format 5, fields and parameters are put back.** A model, testing release cdf9a99a, saw a group's `set` taken back while a parameter that the handler had made from it stayed.
The table above rejects putting back only fields, since they may then be at odds with the solver's own variables. But leaving them put the ranks at odds with each other, in the very state that clients read.
So each rank now keeps the rows that a handler gives to `edit`, and the parameters that it assigns or whose arrays it takes. If it raises anywhere, all ranks put them back before any reaction runs. A stock write that fails is treated alike.
If the handler has changed the layout of an object that it edited, the fields stay on all ranks, and `changed` says so. Failures of earlier formats replay as they ran.
`tests/races/test_failed_groups.py` shows these, and the generated programs hold them against their reference. Those found that a reaction's error earlier in the batch stopped the putting back.

| One command on one rank, 1,024 patches of 32², best of seven | cdf9a99a | Now |
|---|---|---|
| A handler that edits nothing | 17 µs | 17 µs |
| `edit(field, [row])` | 21 µs | 39 µs |
| `edit(field)`, of 8 MB | 21 µs | 440 to 670 µs |
| A stock `add` of 100 cells | 69 µs | 65 µs |

The solver's own variables remain, with their expected failure. The first table says why nothing can put them back.
Fields after a new layout are the same case. Their arrays and the solver's list of patches are its own variables, so putting the library's table back would describe arrays that no longer exist.
