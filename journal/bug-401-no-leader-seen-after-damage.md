# Bug 401: a fault trial saw no leader for 60 s after two of five disks were damaged

State: not reached

A model saw it once, while reviewing tests: `test_a_damaged_disk_loses_no_command[14-5]`, with three trials on three cores. The cause is known, and nothing has been changed.

**Cause.** The log had a leader, but the trial's probe ran out of time for want of CPU. It makes ten calls in turn, over five new TLS connections, and reports "lacks a voter or a leader" if they take over 2 s.

- In the failed run, all five members were voters 13 s before the wait began, and none started over. During the wait, the gateways logged 649 slow answers from etcd, of 0.63 s on average.
  Their only error was that other gateways kept the log busy, which means that those were committing.
- On one core the test failed in the same way, in its one try. Each of the four failed probes was followed by one with a longer limit. Those took 11 to 19 s, and all five members named the same leader, in the same term, every time.

How much of the load came from five gateways contending for the log was not measured.

**What is left.** The test needs more than one core. A probe that tells a slow answer from a refusal would mend that, but it changes a fault test's limits, and needs a second reader.
It has no test that is expected to fail, since no fault of the product has been shown.
