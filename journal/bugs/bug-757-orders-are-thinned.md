# Bug 757: at the default budget, tracks miss peaks and alarms miss steps

State: open

The project's own records listed it at release cdf9a99a.

**How.** Tracks have missed up to three quarters of their steps. Each reply now says so.

**Cause.** Orders that prove dearer than was guessed are thinned. Alarms share one duty with all records, so dear records blind them.

**Fix.** None has been tried. Alarms need a duty of their own, requests and records should yield first, and a track that still doesn't fit should end at a named step.

**Test.** The last two expected failures in `tests/tracks/test_mending.py`.

**Cost.** Not known. It must be measured under the standard load.
