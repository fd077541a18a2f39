# Bug 444: a resume or replay took a handler's array that the run had refused, and lost later writes

State: fixed

Found by a model, testing resumes under faults. Rank 1 refused the array while its agent was down, or while rank 0 raised another error. The run ended at 3200, and its resume at 1600.

**Cause.** A repeated command was given the benefit of every doubt unless its saved error told of a refusal. The log keeps only one rank's error, and sometimes none.

**Fix.** Only a command that had succeeded, or an earlier release's, may bind an array that the solver won't get. For one that failed, each rank judges that again, whatever the error says.
Putting the refusal in the ranks' vote was weighed, but that too speaks for one rank only.

**Test.** `tests/found/test_refused_array_whose_reason_was_lost.py`, which was expected to fail.
