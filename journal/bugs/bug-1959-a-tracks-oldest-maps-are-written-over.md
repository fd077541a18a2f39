# Bug 1959: a track's maps were written over after 1,024 multiples

State: fixed

The manual listed it as a limit. A map's name had its multiple modulo 1,024, so a newer map took its place however much room the store had. Reading the old one raised `Incomplete`.

**Cause.** Gateways agreed by trading the names of all their notes, each second and at each read, and a dropped note kept its name. So the names had to be bounded.

**Fix.** A name now has the whole multiple, and `past/shelves.py` removes both reasons for the bound. The notes of 512 neighbouring maps stand on a shelf with a digest, and a trade carries a shelf's names only if the asker doesn't know that digest. One note says up to which step the store's size has dropped the maps, and their names go with them. A backup never takes that note. Maps of earlier formats keep their names, and stand on the first two shelves.

| Maps | A trade with the limit simply lifted | A trade with shelves, after one new map | Listing a track's maps for a read | Opening the store |
|---|---|---|---|---|
| 1,024 | 38 KiB, 2 ms | 0.3 KiB, 0.04 ms | 1 ms | 4 ms |
| 16,384 | 665 KiB, 24 ms | 1.1 KiB, 0.05 ms | 22 ms | 73 ms |
| 131,072 | 5.7 MiB, 358 ms | 7.2 KiB, 0.17 ms | 266 ms | 525 ms |

These are CPU times of one side, with a store in memory. The changed shelf was nearly empty, and a full one adds about 20 KiB. The last two columns are spent in the store's thread, and not in the loop that routes queries.

| Weighed, and not built | Why not |
|---|---|
| A greater limit | It only moves the loss |
| Spans of numbers, as turns have | Each gateway writes a map's parts under its own slot, so a number doesn't say which notes are held |
| Packing many maps into one note | Gateways that pack at once would choose different sets |

**Test.** `test_a_track_keeps_any_number_of_maps_that_fit_the_store` keeps 1,100 maps, and failed before. `tests/past/test_shelves.py` has the trade and seeded copies between stores.

**Cost.** Each note of a map counts for 1 KiB more against the store's size, which bounds a gateway's memory. Reading a map takes time in proportion to the track's maps. Two messages have a new field.
