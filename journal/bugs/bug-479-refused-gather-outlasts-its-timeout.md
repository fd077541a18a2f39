# Bug 479: a gather that the queue refused was asked again for up to 900 s, whatever its timeout

State: fixed

Suspected by a model, reading the gateway, and reproduced by another. At a budget of 0.5%, which upkeep alone exceeded, gathers with `timeout=1` took 11 and 26 s to begin.
It did not show under floods of queries at the default budget, or after slow views: the request then got in within four tries.

**Cause.** Where a solver's arrays must be copied, a gather waits for that copy while the run steps. The gateway took a refusal by its queue for part of that wait.

**Fix.** The second refusal ends the gather with `Overloaded`. The first doesn't, since a request is queued only once its copy exists, which may be just before its deadline.
The same gathers then ended within 2.7 s.

**Test.** `test_a_gather_that_waits_for_a_copy_gives_up_if_the_queue_refuses_it_twice` in `tests/bulk/test_reserves.py`. Its two cases with two refusals failed before.

**Cost.** A gather that used to get through after a long overload now needs a longer timeout. One that has begun is still paced by the budget for as long as bytes arrive: after slow views, one took 29 s.
