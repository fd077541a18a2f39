# Bug 967: a note such as `Gauge 12. Time units: hours` was dropped, and `Units: s, m3/s` was refused

State: fixed

A model found both, testing the fix of [bug 962](bug-962-harmless-notes-refused.md), which caused them. `cubic feet per second` was also taken for a speed, and dropped.

**Cause.** All the words before `units` had to name the time, and a unit was picked out of longer words.

**Fix.** Any of those words may name the time. The first of two units is the time's if it is one. Words that begin with a factor or a power count whole.

**Test.** Seven more cases of `test_no_statement_of_a_unit_hides_another`.

**Cost.** More rules. This is the third time that reading prose has gone wrong, each time in the fix before. If it does again, stop reading it: refuse any note about units unless both headings state theirs, and then go by the headings.
