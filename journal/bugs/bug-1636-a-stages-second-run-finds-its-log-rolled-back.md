# Bug 1636: a stage's second run found its log rolled back

State: fixed

A model found it on 240 machines. The second run from one folder ended at once, since "the command log has been lost or rolled back".

**Cause.** Each run of a stage begins from a new copy of one folder, with an empty log. The [witness](../witness.md) in each gateway's home folder remembered the first run's log, and rightly refused the empty one. The tests switch witnesses off.

**Fix.** Each run of a stage keeps its witnesses with its own data.

**Test.** `bench/test_stage.py::test_every_machine_plays_its_part_in_each_run_and_ends`, which now has witnesses.

**Cost.** None.
