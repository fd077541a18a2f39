# Bug 184: when the ranks answered, a node that lagged was left out of every reply

State: fixed

Found by a model, testing slow links. A node whose link lagged by 0.25 s was heard, and never answered.

**Cause.** Ranks waited 0.1 s for a node that lacked a batch. That node missed each batch, and each retry too.

**Fix.** A node's ranks wait for twice as long as they lacked the last batch, and the extra halves with each batch that comes in time. A lag of over 2 s counts as an
outage and teaches nothing, so a node that always lags that much is still named as missing.

**Test.** `test_a_node_behind_a_slow_link_still_answers` in `tests/station/test_links.py`.

**Cost.** All replies wait for the slowest link. A node that freezes just after it has lagged holds the others' answers up for longer, once.
