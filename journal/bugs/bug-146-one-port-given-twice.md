# Bug 146: a host named with and without its domain got one port twice

State: fixed

Found by a model, testing the operator's tools.

**Cause.** Ports were counted for each spelling.

**Fix.** A name's next port follows the last of every name that may mean the same host. Counting by the short name alone would have moved the ports of
`c1.a` and `c1.b`, which are two hosts.

**Test.** `test_a_host_with_and_without_its_domain_gets_each_port_once`, in `tests/launch/test_plan.py`.

**Cost.** None.
