# Bug 401: a fault trial saw no leader for 60 s after two of five disks were damaged

State: not reached

A model saw it once, while reviewing tests. [The review](review-third.md#a-fault-test-that-failed) has what is known. Gateways also said that others were keeping the log busy.
It has no test that is expected to fail, since it has not been reproduced.
