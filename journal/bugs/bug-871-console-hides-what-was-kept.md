# Bug 871: the console hid forgotten records, and all that an ended run had kept

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** An ended run showed "Nothing yet". A forgotten record couldn't be opened, its viewers were moved to the live map, and its name was suggested again.
A fired alarm vanished while a resume caught up. In a pause, a new record's map "was not recorded".

**Cause.** The page listed only the orders that the ranks had in force, and read them by name.

**Fix.** It lists forgotten ones too, and reads each by its index. The banner has every alarm that the log says has fired. What is begun in a pause says what it waits for.

**Test.** `tests/console/test_kept.py`.

**Cost.** Listing the orders reads the log, once for each change in the count of applied commands. While the log hangs, that delays the list by 2 s.
