# Bug 32: the manual's "stop" command ended every resume, and cut replays short

State: fixed

Found by a model, using the product in the field. Each resume from an earlier checkpoint ended at the same step, with status 0.

**Cause.** The command was repeated with its effect, like any other.

**Fix.** The effect named `stop` is left out for a command that an earlier attempt has applied, if the run has been resumed since. Its
handler and other effects remain. A replay of a run that was stopped and never resumed still stops.

**Test.** `test_a_command_to_stop_ends_only_the_attempt_that_it_was_sent_to`, in `tests/races/test_resumes.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.

**Not done.** Leaving out all effects of the step at which an attempt closed would lose a `dt` there.

**Cost.** One name is now reserved.
