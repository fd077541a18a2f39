# Bug 160: a costly query was starved for good

State: fixed

Found by a model, testing the budget. Beside eight modest clients, or one loop of curl, a sum of 0.1 s was refused for all of its
30 to 40 s.

**Cause.** It needed half of the savings, and nothing saved up for it. Heaviness went by connection. Any loan barred it, even that
of a copied frame.

**Fix.** A quarter of the income is put by for one waiting costly query: the oldest of the user who has had least. Only the
queries' own loan bars it, and that is repaid from a quarter of the income. Beside other users, it is the user who is heavy. The
first try still failed, because the query was shed with the crowd's backlog after 0.3 s. Now only its timeout ends its wait.

**Test.** `tests/overload/test_admission.py`. The tester's sums were answered after 3.4 and 3.3 s.

**Cost.** In an overload, cheap queries lose that quarter.
