# Bug 401: a fault trial saw no leader for 60 s after two of five disks were damaged

State: tried and failed

A model saw it once, while reviewing tests: `test_a_damaged_disk_loses_no_command[14-5]`, with three trials on three cores. It fails every time on one core.

**Cause.** The log had a leader, but the trial's probe ran out of time for want of CPU. It makes ten calls in turn, over five new TLS connections, and reports "lacks a voter or a leader" if they take over 2 s.

- In the failed run, all five members were voters 13 s before the wait began, and none started over. During the wait, the gateways logged 649 slow answers from etcd, of 0.63 s on average.
  Their only error was that other gateways kept the log busy, which means that those were committing.
- On one core the test failed in the same way, in its one try. Each of the four failed probes was followed by one with a longer limit. Those took 11 to 19 s, and all five members named the same leader, in the same term, every time.

**Tried,** each three times on one core:

| Change | Result |
|---|---|
| Gateways resend to etcd after 3 s, not 0.15 s, in case resending fed the overload | The same failure, and about the same CPU time |
| The probe asks all five at once, within the same 2 s | The same failure |
| It also keeps its connections, and may take 30 s | It took 1 to 8 s and found a leader. The trial then failed on its next checks: nodes or members were silent |

So the probe is only the first check to notice, and none that is as strict would pass. The core is full: of about 95 s, etcd took 25, the five gateways 25, and the ranks and clients 23. Nothing was kept.

**What is left.** The test needs more than one core. No fault of the product has been shown.

**Test.** `test_the_trial_of_five_members_needs_only_one_core`, in `tests/faults/test_batch.py`, is expected to fail. Its mark is strict, so remove it on a host whose one core is enough.
