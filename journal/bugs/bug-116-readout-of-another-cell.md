# Bug 116: The console's pointer showed another cell's value, or digits that it lacked

State: fixed

Found by a model, testing the console. The readout differed from a probe at its own coordinates at 71 of 200 places. A pressure of
114805003 showed as 114805000, and 4.2e-81 as 0.

**Cause.** The readout joined the pointer's coordinates to the nearest sample, which may be several cells wide. And the map fetched 32
bits whenever the window before would have looked the same.

**Fix.** Unless the pointer is in the cell that was sampled, the readout names that cell's centre. Wide samples are moved a hair off cell
edges, so that the page and the gateway can't round differently. The 32-bit windows are gone: once narrowed, a window can't show that its
zeros are underflows. A probe for each move was not chosen, since it would be of another step than the picture.

**Tests.** The two `test_the_readout_...` in `tests/console/test_values.py` failed before and pass now. On the finder's demo, 0 of 400
places differ.

**Cost.** A map's replies are up to twice as large: 1 MB at most.
