# Bug 833: parameters that differ between ranks are shown as one value

State: partly fixed

The project's [own records](../inputs-that-arrive.md) admit it. If a solver assigned a parameter differently on two ranks, `values` gave one rank's for ever. Only the status named the problem.

**Cause.** One node answers for all, and only the ranks that differed from the first knew of it.

**Fix.** When ranks compare their values, all of them learn which differ. Each then publishes NaN in that value's place, or None if it is no number, until the digests agree again. The other parameters are still served, and checkpoints are unchanged.

**What is left.** Digests are compared with the accounts, so the replies until then have one rank's value. The answering node has the same bytes whether or not another differs.
So only a meeting of all ranks for each frame could tell, which the simulation would wait for, or a question to every node, and then no parameter could be read while any node is down.

**Tests.** `test_values_that_differ_between_ranks_are_not_shown_as_one` in `tests/rank/objects/test_likeness.py`. The last test there shows what is left.

**Cost.** One small reduction for each object, and only when digests differ.

**[The checking mode](../checking-mode.md)** compares all ranks' values at each step, and raises. An ordinary run is unchanged. See `test_parameters_that_differ_for_one_step`, in `tests/rank/checking/`.
