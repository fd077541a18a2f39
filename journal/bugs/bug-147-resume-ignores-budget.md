# Bug 147: `--resume` ignored `--budget`, or took a run that was only read

State: fixed

Found by a model, testing the operator's tools.

**Cause.** A budget in the log always won over the one given at the start. And any command that exited with 0 made its run the folder's last, `true` included.

**Fix.** A resume that is given `--budget` gets a new id in `cluster.json`, and a client's budget counts only under the id at which it was set. Comparing the values
would miss `--budget 0.05` given again. Having the launcher call `set_budget` would miss `init --resume`, which has no gateway to call. A resumed run becomes the last
only once it has published a step.

**Tests.** In `tests/system/test_ending.py`: `test_a_budget_given_at_a_resume_replaces_a_clients_until_the_next` and
`test_reading_an_earlier_runs_history_does_not_make_it_the_one_to_resume`.

**Cost.** A field in `cluster.json`, which earlier releases refuse, and one in format 3's control record.
