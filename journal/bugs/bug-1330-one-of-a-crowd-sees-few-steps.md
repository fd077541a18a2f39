# Bug 1330: a client that keeps asking, on an overloaded token, sees few steps

State: open

A model found it by putting back the `timers` trials' old probe at the default budget. The trial was eased for this before release cdf9a99a, so no fix since has caused it.

**How.** One more client on the crowd's token asks for a maximum in a loop. It must see steps under about 0.28 s apart.

| Trial, at 5% on busy cores | Result |
|---|---|
| `timers --seed 2` | Passed. The worst of 17 probes read 0.22 s |
| `abacus-timers --seed 2` | Failed before any fault, with 7 of 12 steps in 60 s. Another user had just been served |
| The short trial of `tests/faults/test_batch.py`, three at once on two cores | Eight probes read under 0.04 s, and one 0.50, while most of the crowd's queries were being refused |

**Cause.** The token is overloaded, and a connection that keeps asking gets no more than each of the crowd's. [Bug 1030](bug-1030-crowd-starves-its-own-token.md)'s fix spares only newcomers, and connections that ask for little. A model of the gateway shows this; the trials' own refusals were not traced.

**Why it stays.** To a gateway such a client is one more member of the crowd. Serving all of them so often would cost more than the budget. Bug 1030 lists the attempts to favour some. A token of its own is the cure.

**Test.** `test_a_client_that_keeps_asking_beside_a_crowd_is_answered_four_times_a_second`, in `tests/overload/test_admission.py`, is expected to fail. The campaign keeps the probe, so its `timers` and `abacus-timers` can fail at even seeds, which have 5%.
