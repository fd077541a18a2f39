# Bug 434: a test waited 120 s for a run whose station had never listened

State: fixed

CI showed it once, in `test_starting_once_without_data_loses_nothing`. Only the start of the output was kept.

**Wrong guess.** The test is about the run's own etcd, so that was suspected. But the wait for three voters had passed, and the agent had never linked to its station, which needs neither a log nor a gateway.

**Cause.** Tests found free ports, let go of them, and started their roles a second or more later. Twelve workers drew from one range, and the tests of log members also drew from that of local clusters.
With the station's port taken in that gap, the station exits with "Address already in use", and the error and the agent's output are those of CI. That CI's station ended so is inferred, since its output was cut.
It is the cause of [bug 148](bug-148-set-up-fails-among-many-starts.md) too.

**Fix.** The three ways of picking ports are now one, in `tests/ports.py`. It reserves each port among all workers until the test ends, with an abstract Unix socket. Binding the port itself would get in the way of tests that take ports on purpose.
No test's limits or workload changed, and nor did the product.

**Seen again.** A later CI run lost a station's port in `tests/log/test_operating_own_etcd.py`. Runs reserved 20 ports, and five gateways with their members take 20, so the station's was the 21st. They now reserve 32.
A local cluster's station failed so in that run too. Its port lay in a range from which a model was running other tests on the same machine, with `TEST_PORTS`, which is the likely cause.

**Test.** `tests/test_ports.py`.
