# Bug 869: other messages replaced a number's step and warning

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** **Pause** wrote its outcome over an answer's step and its "Missing node0", and left the numbers. A colleague's `define` cleared a held map's warning.
In an outage some plots said "not updating", and others didn't.

**Cause.** Several writers shared each line of text, and the last one won. Each plot learnt of an outage only if a request of its own failed.

**Fix.** An answer's label is part of the answer. The map and the plots write all their words from their state, in one place each. The link says whether there is an outage, for all of them.
Pause, Advance and Proceed answer in the header.

**Test.** `tests/console/test_labels.py`.

**Cost.** None.
