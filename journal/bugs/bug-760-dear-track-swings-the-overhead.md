# Bug 760: with a dear track, the overhead swings past the budget

State: fixed

A model found it when a seeded test failed after the fixes to the past. Release cdf9a99a has it too.

**How.** In the simulator, a track on a nested mesh is thinned to fit the 5%. Over six seeds with seven readings each, the status was above 5.5% in 6 of 42 at cdf9a99a, and in 7 of 42 after those fixes. The highest were 6.7% and 6.3%.
The test took one reading, and had passed by chance. It came to read 5.63%.

**Cause.** The pace rose in every period that held few of the track's steps, even in debt, until the credit was used up again.

**Fix.** Such a track is now [stopped](../firm-orders.md). Records go by their cost over several seconds, and pay their credit back.

**Test.** `test_an_expensive_track_keeps_every_reading_near_the_budget`, in `tests/simulator/test_tracks.py`.
