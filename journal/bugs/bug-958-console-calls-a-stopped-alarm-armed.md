# Bug 958: the console called an alarm armed after the budget had stopped it

State: fixed

The model that made orders stop saw that the page didn't know of it. No release has it.

**Fix.** The list says at which step an alarm or a track was stopped, and is read again whenever the status's problems change.

**Test.** The last of `tests/console/test_labels.py`.

**Cost.** One more listing for each change of the problems.
