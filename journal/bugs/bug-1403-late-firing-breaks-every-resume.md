# Bug 1403: a plain resume fired an alarm ahead of a confirmed command, and then every resume failed

State: fixed

A model found it on real processes. The fix of [bug 1082](bug-1082-revived-alarm-acts-late.md) caused it.

**How.** A limit was passed in a gap, a later command applied, and the solver crashed. The resume saw the limit passed, and ran the action at once. The command's check then refused, and `apply` raised. The action's step was saved, so each later resume did the same.

**Cause.** A new firing could overtake any command that was left to repeat.

**Fix.** It overtakes what was confirmed since the newest skip or branch only if that can't end otherwise: orders, pauses, and stock `set`s with no check and no effect. Otherwise it waits its turn. The first version let it overtake a `cancel` too, which was then rejected, since the action had ended that series.
Undoing bug 1082's fix would make the action late in every case. Letting the later outcomes change would take back confirmed commands.

**Test.** `test_a_new_firing_in_a_plain_resume_changes_no_confirmed_outcome` and the last, in `tests/past/test_skipped_firings.py`.

**Cost.** Behind any other command, such an action is as late as in the release.
