# Bug 982: a recorded map's tolerance, and a track's first step, were missing from saved contours

State: fixed

A model found it, testing the fix of [bug 980](bug-980-contours-lose-their-warning.md). By its reading, release cdf9a99a has it too.

**How.** A map that was recorded with a tolerance of 0.5 m said so in its CSV, but not in its caption, picture or GeoJSON.

**Cause.** That fix passed on one warning, and not the map's notes.

**Fix.** The tolerance is one of the caption's notes, and the GeoJSON's `note` has those.

**Test.** `test_a_kept_maps_caption_and_contours_have_its_labels`, in `tests/console/test_labels.py`, failed before.

**Cost.** None.
