# Bug 205: A log of 61162b4 replayed to another state if points had periodic ghosts

State: fixed

A model found it, testing upgrades. That release chose ghosts by their own positions, and the next gave its entries the new rule.

An entry now [keeps the rules that it ran under](../commands-agreeing.md). Entries of formats 1 and 2 look alike, so a script says how many outcomes were saved in records
of format 1. A replay counts them as it reads. A gateway finds the last such record by bisection, because a snapshot by 8e7a9b2 doesn't say.

If 8e7a9b2 resumed such a run from before the write, it has already applied the other rule, and the log doesn't record that. A replay gives the first attempt's result.

The finder's test passes. `tests/upgrades/test_ghost_rules.py` also repeats the log through a gateway, and fails on the old code. Each attempt that repeats
entries reads one more record, or a few for such a log.
