# Bug 430: a nameless command applied twice across kills of its gateway

State: fixed

Found by CI, where `test_each_applies_once` in `tests/found/test_nameless_commands_at_a_clean_restart.py` failed twice in three runs, with three commands of about a thousand applied twice.

**A wrong guess.** I blamed a busy disk: a gateway waited only 50 ms for a command's note, and then logged it without one. That hole was real, but it wasn't what CI saw. Starved of cores, or beside a busy disk,
the old code passed nine runs of nine. Given many cores it failed three of four, and with the wait raised to 10 s it still failed five of twelve.

**Cause.** A repeat settled only the oldest unanswered command that equalled it. If that was never logged, the repeat was sent in its place, and both had notes until it was answered. A second kill left both.
The next repeat found the first, never logged, and was sent again beside the second. Two senders of equal commands could do the same with no kill.

**Fix.** A repeat goes past every equal command that was never logged, and each note is removed as it is settled. A command is also never sent before its note exists, nor before those of the last process
have been read. It waits for the disk without holding up other requests, and gets a 503 that names the folder if its timeout passes or the disk fails. That deletes the impatient writes of [bug 381](bug-381-nameless-commands-on-a-slow-folder.md).

**Tests.** `test_a_repeat_is_known_behind_an_equal_command_that_was_never_logged` in `tests/front/test_plain_clients.py`, and two in `tests/found/test_nameless_commands_on_a_slow_folder.py`. All three failed before.
The test that showed it is unchanged, and passed sixteen runs of sixteen on many cores.

**Cost.** Nameless HTTP commands are as slow as the gateway's data folder, and are refused while it can't be written. Named ones are not affected.
