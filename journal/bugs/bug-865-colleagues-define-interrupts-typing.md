# Bug 865: a colleague's `define` interrupted typing and drawing

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** Of 1500, only 15 reached the input, and a half-drawn polygon was thrown away. An expression under **Show** was lost likewise.

**Cause.** Any change to an object's declaration built its form anew.

**Fix.** A form stays while its own declaration does, and takes up new fields in place.

**Test.** `tests/console/test_forms.py`.

**Cost.** None.
