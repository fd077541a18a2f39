# Bug 150: a slow query was run again and again, unpriced

State: fixed

Found by a model, testing the budget. One `query_all` of 3.5 s stalled the solver two or three times, once for 21 s.

**Cause.** While the ranks answered it, the gateway found the run stalled and started the query again. So it took neither the
answer nor its cost. All but 42 ms of each run went on a loan, which had no limit and held back only queries that were thought
costly.

**Fix.** A rank marks that it is answering, its agent reports the stall as that, and the gateway then waits for the answer. If a
query goes unanswered for long, or proves costly, its user's untimed queries wait until the loan is repaid. Queries have one loan,
and a further charge is a debt that stops them all. A query that would outlast what is left of its timeout is not sent.

**Wrong guesses.** Never recalling failed a test in which a newcomer to a hung run is answered from the kept step, which is why
the ranks now say what they are doing. Then the agent's news that the answering had ended came before the answers, and the query
was recalled at the last moment. So the gateway waits a second longer. A query that had been let in at the agents' price could
also be sent to the ranks.

**Test.** `tests/races/test_expensive_queries.py`: one run in 60 s, where there had been five. The tester's case had one stall in 45 s.

**Cost.** After a query of 3.5 s, costly queries are refused for about 80 s, as are its user's untimed ones.
