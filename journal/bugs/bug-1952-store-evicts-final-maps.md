# Bug 1952: the store dropped final maps by age

State: fixed

A model found it by reading. The store kept the copies of 64 tracks, from four attempts each. So a 65th track pushed a final map out, and four starts from old checkpoints pushed out the map of a run's end.

**Fix.** Any number of tracks are kept. A final map goes only once a later attempt has stored a final map that went on from it, so a chain of jobs doesn't keep one for each. While the disk refuses a forgotten track's map, a new track is refused with `Overloaded`.

**The fix caused a bug.** It listed a track's copies by the prefix `INDEX.`, which the keys of format 5 lack. The tests of released stores found that within minutes.

**Test.** `test_a_final_map_outlasts_many_newer_ones_and_its_nodes_memory` and the two after it, in `tests/tracks/test_waiting_maps.py`.

**Cost.** Final maps take disk space beyond `--store-size`. Storing a copy now reads only its own track's heads.
