# Bug 404: three new refusals had no step in the changelog

State: fixed

Found by a model, trying to break the fixes of bugs 363 to 365: depths for a mesh with no coordinate system, a quantity for a parameter with no unit, and `150,050` in the shell.

**Fix.** Each has its row. They stay refused, since the same input gave a wrong result for another solver or user, and nothing says which is meant.

**Test.** `tests/upgrades/test_arguments.py`, which its finder saw fail.

**Could code do more?** No: taking them again would bring back the wrong results of those three bugs. The fault was the missing steps.
