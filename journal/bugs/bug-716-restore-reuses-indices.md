# Bug 716: after a restore, an old ack stood for another's command

State: partly fixed

Found by a model, testing release cdf9a99a. `cancel` of one's own ticket cancelled another's schedule. `/api/commands/N` gave another's outcome. And a client's queries lacked its confirmed command, with no error.

**Cause.** A restored log gives out again the indices that its backup lacks. It can't leave them free, since nothing may have survived that knows how many there were. These requests carried only an index.

**Fix.** A ticket's `cancel` carries its ack's proof, which names the epoch. `/api/commands/N` takes `proof`, and a 202 has that address in `Location`.

**Test.** `tests/system/test_names_after_a_restore.py`.

**Cost.** None.

**What is left.** A bare index means the command that has it now. Queries carry no proof, so such a client learns of its loss only at its next command or `wait`. That is an expected failure in the same file.
A client could check its last proof whenever a gateway welcomes it with a new epoch. That has not been tried.
