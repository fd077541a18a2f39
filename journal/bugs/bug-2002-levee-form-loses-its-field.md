# Bug 2002: a levee's form lost its unit, its field and its `how`

State: fixed

A model found it, using release 0.3.0 in Chromium. After a form for `inflow`, a levee's height was labelled `mm/h`. After a look at another form, the levee's line came back as "set the water level".

**Cause.** The unit followed only the user's own change of the field. The line was shared between forms, and the rest of the command was not kept.

**Fix.** Whatever fills in a form also labels it. A command's form comes back as it was left, if its place is still the same. **Levee** passes its field on to other forms, as choosing it by hand does.
Sharing only the field and `how` would not have done: a profile of `level` in between would have made the levee a write of `level` again.

**Test.** `tests/console/test_levees.py`.

**Cost.** None.
