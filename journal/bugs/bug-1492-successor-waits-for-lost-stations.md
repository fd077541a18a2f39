# Bug 1492: a lone successor waited for ever for stations that were lost

State: fixed

Found by a model, testing the fix of [bug 1312](bug-1312-frozen-station-vouches.md), which caused it. No release has it.

**How.** All nodes were lost, with the stations. The lone gateway was then moved to a copy of the folder, and never started. Replacing a station needs that gateway, and so does a backup.

**Cause.** It told a station before it opened its log.

**Fix.** It starts at once, and tells one meanwhile. Until then it refuses only what it could confirm with no station: a budget, a resume and a closing.

**Test.** The case `is replaced` of `test_a_successor_in_a_copy_confirms_nothing_while_every_station_could_vouch_that_it_never_ran`, in `tests/launch/test_replacing.py`.

**Cost.** That holds at each start in the copy, and not only the first.
