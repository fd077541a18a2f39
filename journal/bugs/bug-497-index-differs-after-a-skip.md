# Bug 497: after a skip, a replay gives an action another `steering.index`

State: fixed

**The fix.** A replay with skips [refuses the index](../fewer-options.md) outside handlers, checks and reactions. The test is `test_the_index_between_commands_is_the_same_in_a_replay_or_is_refused`, in `tests/races/test_limits_of_resumes.py`.

The rest of this page is about the earlier design, and tests that it names may have gone.

Found by a model, testing resumes and replays. Saltmarsh ran a scheduled `gauges.create`, wrote a checkpoint, and was resumed with the next command skipped.
In the replay the gauge had id 1000002, not 1000001, and the checksum differed with no warning. A later `gauges.delete` that had applied was rejected. Release 8e7a9b2's checksum differs too.

**Cause.** `Commands._has_next` passes a skipped command at the first boundary that it can. In a replay that is straight after the command before it, and in the resumed run only after the checkpoint.
An action in between reads an index that is too high.

**Tried, and undone.** The ledger passed it as before, but `steering.index` counted it only from its saved step, or once a later command had applied. That mended the finder's script.
But replies still carried the ledger's count, so for some steps they named more commands than the solver saw. Two trials of `python -m faults` failed on that: `abacus-resumes --seed 303089` and `abacus-resumes-strided --seed 303092`. Both passed once it was undone.
It also left [bug 519](bug-519-index-after-a-skip-in-an-upgraded-run.md). Giving frames the later count too was not built: gateways compare it with the commands that they have confirmed.

**Weighed.** Never counting a skipped command would be wrong for a schedule that a checkpoint has waiting, which the run had counted. Waiting for its step would hold new commands back.

**Nearby.** A resume with no steering ignored `skip`, and ran the action of a waiting schedule. It now leaves that out.

**Test.** `tests/found/test_index_after_a_skip.py`. Its first two tests are expected to fail, and the third shows the nearby fix.

**Since format 4,** [the log states each fact](../history-states-facts.md). An action has its schedule's index. Earlier logs keep their meaning. The case is in `tests/races/test_history.py`.

**What is left.** Outside handlers, checks and reactions, `steering.index` still counts a skipped command sooner in a replay. The try above was at that. It is an expected failure in `tests/races/test_limits_of_resumes.py`.
