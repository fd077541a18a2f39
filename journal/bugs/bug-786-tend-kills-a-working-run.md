# Bug 786: `tend` killed a working simulation whose gateway was frozen

State: fixed

Found by a model, testing release cdf9a99a. It took 72 s with a listen queue of 128.

**Cause.** Its own probes filled the queue, so the host seemed silent. It then took the lack of a status for a stopped simulation.

**Fix.** It also tries a free port. It kills only once a gateway says that it hears neither the node nor a step, and moves the gateway first if need be. See [what counts as evidence](../silence-is-no-evidence.md).

**Test.** `tests/launch/test_losses.py`, and `test_a_host_whose_listener_has_a_full_queue_is_not_silent`, in `tests/launch/test_tending.py`.

**Cost.** Losing the node that has the only gateway takes that gateway's start and 2 s more to mend. With no spare, `tend` says so and waits.
