# Bug 368: a gateway that hadn't read its log gave an empty log's budget and counts

State: fixed

Found by a model, trying to break the fix of bug 296, which caused it. `livesteer budget` said 5% of a run whose budget was 1%, and status named no absent member.

**Fix.** Until the log is read, the budget and counts come from the nodes, and status says so. The members are probed from the start. With no ranks either, the budget shown is the run's first, and the shell prints the gateway's problems beside it.

**Test.** `tests/gateway/test_log_trouble.py`, which its finder saw fail. It now asks for the right budget, where it only forbade the wrong one.
