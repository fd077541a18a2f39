# Bug 870: plots showed numbers without their step, or as if they were of the map

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** With the slider at step 248, a recorded gauge showed its newest value, with no step. A profile was of the present on a recorded map. A forgotten record, a fired alarm and a gauge of a field that had been defined anew looked live.

**Cause.** A plot knew only its own replies.

**Fix.** Every plot names its step. A record's value follows the slider. A profile says when it is not of the map shown, and a record says when it has ended or uses an earlier definition.
A profile could be cut from the recorded picture instead, but its samples would then differ from those of the `line` view.

**Test.** `tests/console/test_labels.py`.

**Cost.** None.
