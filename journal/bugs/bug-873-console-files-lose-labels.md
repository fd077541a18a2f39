# Bug 873: saved files lost their labels, and other small faults of the console

State: fixed

**Found by.** A model, testing release cdf9a99a in Chromium.

**How it showed.** - A discharge had no unit, and its CSV no times, line or missing steps. Two lines had one title.
- Pictures lacked a record's place and field, and the map's key.
- A lost node was named only below the window's edge.
- Changing **Show** in the past jumped to now. A bad expression left the old key, and saving then did nothing.
- Enter did nothing in Advance's box, `every` = 0 gave a decoder's message, and help showed backticks.

**Cause.** Each was left out. An expression has no unit, and so a flux of two had none.

**Fix.** Each is added. `flux` works out the unit of a product of two fields.

**Test.** `tests/console/test_labels.py` and `test_forms.py`.

**Cost.** A sampled plot's CSV has a `time` column after `step`.
