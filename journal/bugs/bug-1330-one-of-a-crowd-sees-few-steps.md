# Bug 1330: a client that keeps asking, on an overloaded token, sees few steps

State: shown to be impossible

A model found it by putting back the `timers` trials' old probe at the default budget. The trial was eased for this before release cdf9a99a, so no fix since has caused it.

**How.** One more client on the crowd's token asks for a maximum in a loop. It must see steps under about 0.28 s apart.

| Trial, at 5% on busy cores | Result |
|---|---|
| `timers --seed 2` | Passed. The worst of 17 probes read 0.22 s |
| `abacus-timers --seed 2` | Failed before any fault, with 7 of 12 steps in 60 s. Another user had just been served |
| The short trial of `tests/faults/test_batch.py`, three at once on two cores | Eight probes read under 0.04 s, and one 0.50, while most of the crowd's queries were being refused |

**Cause.** The token is overloaded, and a connection that keeps asking gets no more than each of the crowd's. [Bug 1030](bug-1030-crowd-starves-its-own-token.md)'s fix spares only newcomers, and connections that ask for little.

We traced the gateway through `abacus-timers --seed 2`, which failed in three runs of three, with 3 to 5 steps seen in 60 s. Its steps take 16 ms, at two ranks a core.

| In each 5 s, after the first ten | cdf9a99a | Now |
|---|---|---|
| Upkeep, % | 3.0 to 4.0 | 2.9 to 4.2 |
| Commands, which have a floor, % | 0.7 to 1.2 | 0.7 to 1.2 |
| The queries' rate | At its least | At its least |
| Quick queries let in, of about 1,850 | 23 to 26, with another user's | 17 to 27 |

So upkeep and commands leave nothing, and 41 connections share five answers a second. The probe had 4 of 225, and an equal part is 5.5.

**Why no rule can do it.** The probe needs 3.6 answers a second. It asks five times a second, and each of the crowd ten, so nothing gives it the better claim. If the crowd were 40 copies of it, they would need 150 answers a second together.
Even at the 0.12 ms that the gateway reckons for its query, that is 1.8 points, where upkeep leaves about 1. In the model's test it is 804 answers, of the 200 that there are. Promise 4 then says to refuse.
Giving most of the token's answers to whichever connection asks one at a time would pass the trial, and starve the other forty. That was not built. [Bug 1030](bug-1030-crowd-starves-its-own-token.md) lists the attempts to favour some. A token of its own is the cure.

**Not traced.** Agents were charged 1.6 to 2.7 points in that trial, and 2.4 to 3.6 at cdf9a99a, which five queries a second don't explain. So its status stayed near 7%.

**Test.** `test_a_client_that_keeps_asking_beside_a_crowd_is_answered_four_times_a_second`, in `tests/overload/test_admission.py`, is expected to fail. The campaign keeps the probe, so its `timers` and `abacus-timers` can fail at even seeds, which have 5%.

## Traced again, with the cadence

A model ran `python -m faults abacus-timers timers --seed 243702 --one-call --budget 0.05 --clusters 1` on four cores of a busy machine. **Both trials still fail, and only on this probe.**
`abacus-timers` could not even end before [bug 2901](bug-2901-repeated-command-is-never-refused.md) was fixed. No query went unanswered for a minute in its three runs.

The gaps were now those of the cadence, which was 12 to 20 steps of 19 ms in `abacus-timers`, and 21 to 28 of 10 ms in `timers`. The probe allows 0.233 s and two steps, and the cadence takes a gap of 0.25 s to be brief.

| Trial and build | Probes over the limit, of 17 | Longest gap, s | Queries served |
|---|---|---|---|
| `abacus-timers`, with bug 2901 fixed | 10 | 0.48 at most | Not kept |
| The same, half an hour of speed work later | 3 | 0.35 | 56% |
| `timers`, on those two builds | 8, and 7 | 0.35 at most | Not kept, and 74% |
| `timers`, with a brief gap of 0.15 s | 0 | 0.21 | 43% |

The last row passes the trial by refusing twice as many queries, in one run on a still busier machine. We did not keep it. What would meet both is a cheaper steered boundary.
In `abacus-timers`, upkeep alone was 10 to 16%, since a waiting schedule had `on_access` called at every step ([bug 265](bug-265-distant-schedule-keeps-looking.md)). That has since been changed. One more run of the trial was cut off unfinished after 330 s, on a machine at twice its cores' load.

**Left, by reading.** A query of a millisecond counts as expensive once the rate is at its least, and then waits for its user's gathers to be paid for. In an overload that debt is paid at a sixth of the pace that the gateway's estimate assumes. Such a query is refused only at its deadline.
