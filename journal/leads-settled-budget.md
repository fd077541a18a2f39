# Leads on the budget that were followed up

A model ran each of these on real processes unless it says otherwise, on four busy cores.

| Lead | What was run | What was seen |
|---|---|---|
| Acks can wait over 30 s at long steps | Steps of 375 ms for 45 s, and a handler twice a second, each tenth call of which took 0.3 s | Not repeated. The slowest of 84 acks took 1.4 s |
| Full shared memory stops all commands | A tmpfs of 64 MB was filled under a live run | Small commands and a scatter of 80 KB still applied in 0.07 s. One of 8 MB was acked, and it and later commands waited until there was room, and then applied in 1.5 s. Status named the cause, and the manual says so. Not changed |
| A large scatter holds up everybody's commands | See [bug 280](bugs/bug-280-large-arrays-acked-without-limit.md) | A backlog no longer does. One huge array still does, since commands apply in order |
| Schedules at the first step skip the check for overload | In the simulator | [Bug 326](bugs/bug-326-first-steps-skip-overload.md), fixed |
| Service took 25 to 30 s to return after storms | Abacus's load with no faults, with the accounts logged | A small debt where upkeep leaves little: [bug 167](bugs/bug-167-late-service-after-faults.md). The storms were not run again |
| `test_backlog.py` passes by under 5% | Ten seeds, with and without a change to second tries | It is deterministic, and its limit timed something else. [The review](review-changed-tests.md) has the new check |
