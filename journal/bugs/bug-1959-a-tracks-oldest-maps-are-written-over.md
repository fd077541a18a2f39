# Bug 1959: a track's maps are written over after 1,024 multiples

State: open

The manual lists it as a limit. A map's name has its multiple modulo 1,024, so a newer map takes its place however much room the store has. Reading the old one raises `Incomplete`. Routine backups keep it.

**Why the names are used again.** Gateways agree by trading the names of all their notes, each second and at each read, and a dropped note keeps its name. We measured one side of that trade for a store with no such limit. No fix was built.

| Maps | Names, as sent | To list, encode, decode and compare them |
|---|---|---|
| 1,024 | 38 KiB | 2 ms |
| 16,384 | 665 KiB | 24 ms |
| 131,072 | 5.7 MiB | 358 ms |

Most of that is in the event loop that routes queries, so simply lifting the limit would stall them. A greater limit only moves the loss, and refusing the 1,025th map would lose the newest.

**What would fix it.** Hold interim maps as turns are held: by spans of numbers, with one mark for all that the store's size has dropped. That changes the store, the trade and backups.

**Test.** `test_a_track_keeps_any_number_of_maps_that_fit_the_store` is expected to fail.
