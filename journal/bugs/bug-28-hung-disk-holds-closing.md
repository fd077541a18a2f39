# Bug 28: a hung log disk held `close()` for 60 s

State: fixed

Found by a model, testing the operator's tools. That is twice what Slurm leaves between its two signals.

**Cause.** The gateway went on sending beats, and only silence counted against the 8 s.

**Fix.** All of closing's requests share the 8 s, beats or not.

**Test.** `test_closing_gives_up_in_time_and_applies_what_has_reached_any_node`, in `tests/races/test_closing.py`. It failed before the fix
and passes with it, and so does the finder's script on real processes.

**Cost.** A gateway that is alive but needs over 8 s is no longer waited for. An older test required that for 10 s, and now does for 6 s.
Such a closing falls back on what has reached the nodes.

**A second try.** A model that read the fix saw that frozen gateways could use up the 8 s before a sound one had its turn, and so could one that
hangs with beats. Each of several now gets only a share. `test_closing_gets_to_a_gateway_that_works` failed in three of its ten cases before that.
