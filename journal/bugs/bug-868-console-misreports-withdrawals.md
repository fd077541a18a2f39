# Bug 868: the console spoke of a withdrawal that nobody made, and hid one that failed

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** A tab whose duplicate had settled its command said that the user had withdrawn it. A withdrawal that came too late ended in a plain "applied".

**Cause.** A tab asks the log about a settled command by sending a void copy, and took any void copy for the user's wish.

**Fix.** The reason for a withdrawal is stored when it is made, and the words come from that.

**Test.** `tests/console/test_tabs.py`.

**Cost.** None.
