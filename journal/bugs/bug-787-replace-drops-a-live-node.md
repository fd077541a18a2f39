# Bug 787: `replace` dropped a live node if the gateway was slow

State: fixed

Found by a model, testing release cdf9a99a. A pause of 2 s was enough, and a second job then took the run over.

**Cause.** No status within 1 s counted as no node heard. So did an agent with no ranks.

**Fix.** A gateway that reaches a station must fail to hear the agent for 2 s, or the operator must say `--gone`. A node that is already in the run is refused as the successor, since that changed nothing.

**Test.** The first two in `tests/launch/test_replacing.py`.

**Cost.** Replacing a lost node takes 2 s more, and needs `--gone` if it had the only gateway.
