# Bug 6: after a resume an acked scatter never applied, nor did any later command

State: fixed

Found by two models, testing commands and checking a record of clients' requests. A large scatter was staged at an agent
when its attempt closed, or was applied and the job crashed while the station was down. After the resume the ranks
waited for the array for ever, and status showed nothing.

**Cause.** The fetcher kept its own list of wanted arrays, filled when an entry arrived and emptied when the ranks had
applied it or ended. The entry itself stayed staged for the next attempt, so it never arrived again.

**Fix.** The list is gone. The stager knows the arrays of everything that it has staged, and the fetcher works out at each
tick which the present ranks need. The stager now follows the ranks with or without a link. An array that can't be
fetched is shown among the problems in status.

**Test.** `tests/bulk/test_fetcher.py`. It uses the fetcher's new arguments, so it can't run on the old code; the three
scripts that showed the bug on real processes now pass. The fix costs nothing.

Later, closing learnt to apply what has reached any node even with no gateway. The first script's set-up, which needs the scatter to be left unapplied, has failed since for that reason.

One of the finder's scripts now fails in its set-up, only because closing applies the scatter that it needs left over. A model that did not write the
fix confirmed that, and checked the fix in another way.
