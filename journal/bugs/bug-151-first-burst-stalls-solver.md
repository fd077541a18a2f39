# Bug 151: a first burst of queries, or a gateway's restart, stalled the solver

State: fixed

Found by a model, testing the budget. 200 sums over 4 million points went to one boundary, which took 4.6 to 6.8 s. Each restart
of a gateway did the same with 40 waiting clients.

**Cause.** A stock view that had not been timed was priced by its plan: 50 µs for any point set. Prices live only in a gateway's
memory.

**Fix.** An untimed query is taken to cost 25 ms, or on a mesh 50 times its plan's guess if that is less. Only as many are in
flight as the savings would pay for at that, which for the ranks is mostly one. Probes still go together, and so do queries for an
agent with a spare core. Waiting for that is not counted as an overload. Prices are not saved: a restarted gateway learns each
again in one step.

**Test.** `tests/races/test_expensive_queries.py`: no boundary answers two such queries, with or without restarts. In the tester's
cases the longest step was 45 ms in the burst, and 75 ms with a restart every 5 s, which added 2.6 ± 0.3% outside the solver's own
work.

**Cost.** A new gateway takes a step for each kind of large query before it serves them freely. One `query_all` is still one piece
of work.
