# Bug 98: An old `set_budget` undid a later, confirmed one

State: fixed

Found by a model, testing the clients. A gateway paused with a request for 50% in its socket. The client set 50% and
then 5% through another. When the first woke, the budget became 50% for good.

The client repeated the request as if that were safe, and it had no number.

The log now counts changes of the budget, and a change takes effect only if it names the present count. The client
learns the count from a refusal, and tries again. So one copy at most can count, and none after a later change.

HTTP and WebSocket clients send no count. For them the gateway reads the count first, then checks that the client is
still connected, and then changes the budget on that condition. Checking the connection alone would race with a pause. A
client that gives up has closed its connection before it sends anything newer, so this holds unless a cut network hides
the closing.

Two tests in `tests/races/test_old_requests.py` failed before and pass now, as does the case that showed it. The cost: a
second round trip, and a new field in the log's control record.
