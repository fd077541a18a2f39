# Bug 759: a gateway that had been taken over deleted the store's journal as it exited

State: fixed

A model found it by reading the code of release cdf9a99a.

**How.** A process that closed a store which was marked as taken over left no `-wal` file. It was not shown with two real gateways.

**Cause.** The connection was kept in a list, which Python frees at its exit.

**Fix.** It is never freed, as the log's is not.

**Test.** `test_a_gateway_that_has_been_taken_over_leaves_the_journal_as_it_exits`, in `tests/past/test_store.py`.

**Cost.** None.
