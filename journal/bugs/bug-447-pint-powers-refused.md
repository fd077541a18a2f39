# Bug 447: a Pint quantity in the right unit was refused if the unit had a power

State: fixed

Found by a model, testing the clients. `meter ** 3 / second` was refused for `m3/s`. A box given as a quantity, Series or
DataArray could not be sent.

**Cause.** UDUNITS can't parse the spaces that Pint prints around `**`, so the texts were compared. Only NumPy arrays were turned
into boxes.

**Fix.** The spaces are removed before parsing. Any array is taken as a box, after the usual check of its unit. One with labels is
refused, since labels such as `xmin, xmax, ymin, ymax` could mean another order.

**Test.** `test_a_pint_quantity_in_the_right_unit_is_taken` in `tests/client/test_sending.py`, with a stand-in
for Pint, and one for boxes in `tests/client/test_labels.py`. It failed before the fix and passes with it.

**Cost.** None.
