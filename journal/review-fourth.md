# Fourth review: tests that were changed

A model that wrote none of the changes read every change to an existing test from 6c93127 to c453361, and d7d9063 and c1a3cf8. Where a case had been dropped or eased, it ran the old one against the new code.

## Looser, and mended

| Test | What it had lost | Now |
|---|---|---|
| `test_endings.py`: `silence_s=30` | The gateway no longer dropped the frozen agent's link, so nothing showed an outcome arriving after that. The seven old cases pass | Both settings run. The usual one had to send its commands within 0.7 s of the freeze, and missed that once. The roles now pass no verdict on a silence until they are sent |
| `test_command_applies_before_the_step_its_sender_saw.py` | It waited for the gateway to hear of the step, which is the bug's own gap | No wait for the same or a restarted gateway, which pass. At another it **fails**, so [bug 452](bugs/bug-452-command-applies-before-the-step-seen.md) is partly fixed |
| `test_clocks_apart.py` | Its failing case was deleted. The test in C rightly replaces it for C, but not for a solver's own communicator | It still **hangs**, and is restored. [Bug 309](bugs/bug-309-clocks-apart-hang.md) is partly fixed |
| `test_edit_cost.py` | A boundary was added to avoid a new cost. The test was right | Both run. The old case shows [bug 473](bugs/bug-473-early-fetches-walk-the-stack.md) now and then |
| `test_own_memory.py`: a repeated command | A field's function under today's rules, which passes | Restored. An array now rightly gets the values, which a new test asserts |
| `test_offered_arrays.py` | A writable array that is fetched at once, which passes | Restored |
| `test_beyond_the_budget.py`: slow views in a row | Deleted, and its successor has no gaps between the views | Restored, with the charge under its new name. Two and three views pass |
| `test_backlog.py` | One seed's limit had become a mean of three | The code was mended, and the test is again as in 6c93127. It passes |

[Bug 328](bugs/bug-328-closing-deletes-next-owners-journal.md) is partly fixed too. With SQLite's functions hidden, its test fails, and that case is now expected to.

## As strict, or stricter

| Change | Why |
|---|---|
| `test_own_memory.py`: a new array fails | The old cases demanded the refusal that was bug 276. They now succeed, and `test_offered_arrays.py` checks their values. The refusal is tested with a read-only array |
| `test_quiet.py` | The narrowest reduction is now one in 601, so the old test counted the wrong kind. The 75% stays, and the new kind counts against it |
| `test_grant.py` | The old test asserted bug 330 itself. Slow views now come under their own name, the loan keeps an upper limit, and other work is still a debt. A second large charge that is no view used to be lent, and is now a debt, as that bug's page says |
| `test_storms.py` | 107 commands in both cases |
| `tests/ports.py` and its users | Only the choice of ports changed |
| d7d9063 | It adds cases. Its checker counts every logged step, so fewer spans pass for stalls. The test of large declarations wants the same words |
| c1a3cf8 | It only adds tests and a limit |

The rest remove marks of fixed bugs or add cases. In that range, no existing file in `faults` or `bench` changed.
