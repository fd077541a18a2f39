# Bug 27: a lost array made closing wait 31 s, and drop the commands before it

State: fixed

Found by a model, testing commands. The gateway answered all along.

**Cause.** Arrays had 30 s of their own, and one failure threw away the whole list.

**Fix.** Arrays share closing's 8 s, less 1.5 s for saving outcomes. The commands before a lost one apply, and so does that one if the nodes
hold it. A download that keeps getting data isn't cut off.

**Test.** `test_a_lost_array_costs_closing_only_the_commands_from_it_on`, in `tests/rank/log/test_endings.py`. It failed before the fix and
passes with it, and so does the finder's script on real processes.
