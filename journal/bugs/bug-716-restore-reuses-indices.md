# Bug 716: after a restore, an old ack stood for another's command

State: fixed

Found by a model, testing release cdf9a99a. `cancel` of one's own ticket cancelled another's schedule. `/api/commands/N` gave another's outcome. And a client's queries lacked its confirmed command, with no error.

**Cause.** A restored log gives out again the indices that its backup lacks. It can't leave them free, since nothing may have survived that knows how many there were. These requests carried only an index.

**Fix.** A ticket's `cancel` carries its ack's proof, which names the epoch. `/api/commands/N` takes `proof`, and a 202 has that address in `Location`.
A restored log's gateway also gives [its lineage](bug-796-checkpoint-of-another-history.md) at each login. A Python client whose last acked command is not in that refuses its own queries, as the gateway refuses its commands.
A proof names the epoch that first logged its command. At first it named the present one, and a model, testing the fix, saw a repeat that a move had kept called dropped.

**Test.** `tests/system/test_names_after_a_restore.py`.

**Cost.** A client tests one attribute for each request, and an ack takes 2.3 µs more after a restore. A bare index, with no proof, means the command that has it now.
