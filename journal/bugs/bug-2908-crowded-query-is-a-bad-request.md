# Bug 2908: a valid query failed as a bad request when others filled a node's message

State: fixed

A model saw 29 valid queries fail as `BadRequest` in one run, and suspected this. Another showed it in the simulator, with a smaller limit. It has not been repeated on real processes.

**Cause.** A node's answers to one gateway at one boundary must fit in 63 MiB, and those beyond that become errors. One query may have 40 MiB, but under a cadence a gateway lets in up to 256 MiB together.

**Fix.** A built-in query's plan has shown that it fits alone. So such an error starts it again, while it has half of its time left, and is `Overloaded` after that.

**Test.** `test_a_query_that_others_crowd_out_of_a_nodes_message_is_asked_again`, in `tests/races/test_large_requests.py`.

**Cost.** Such a query waits for another boundary, and its first try is still computed and charged.
