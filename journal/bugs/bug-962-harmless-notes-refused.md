# Bug 962: sound forcing files were refused for notes such as `Units: SI`

State: fixed

A model found it, testing the fix of [bug 952](bug-952-one-unit-hides-another.md), which caused it. Eleven files whose headings had the right units were refused.

**Cause.** Any words after `Units:` counted against the heading, unless their subject was spelled as another column's name. [Bug 959](bug-959-unread-column-hides-a-unit.md) came from that guess too.

**Fix.** The guess by names is deleted. Beside a heading's unit, a note counts only if it holds a unit that isn't known to measure something else. With no unit in the heading, every note counts, as before.

**Test.** Eleven more cases of `test_no_statement_of_a_unit_hides_another`.

**Cost.** Comparing two different units needs the `xarray` extra.
