# Bug 2001: a branch's console and files looked just like its parent's

State: fixed

A model found it, using release 0.3.0 in Chromium. Only the port told the two apart, so a levee that was meant for a what-if could go to the real run. Both saved `water-depth-step-711.csv`. A branch at its end said "paused by ana", who had paused only the parent.

**Cause.** The page never showed the session's `run_id`. It took the last `pause` in the log for the one in force, even if it was skipped.

**Fix.** The header and the title name the run. A what-if has another colour, and a banner with its parent, skips, additions and end. Every file's name begins with the run, and pictures and GeoJSON hold it too. Only applied pauses count.
A CSV has it only in its name, so that programs which read these files by position keep working.

**A wrong step.** The run's id first stood beside the title. The header then wrapped at 1,280 pixels, which took a line from the map and failed two tests that read its pixels. It now stands under the title.

**Test.** `tests/console/test_branches.py`.

**Cost.** A browser's login has about 150 more bytes.
