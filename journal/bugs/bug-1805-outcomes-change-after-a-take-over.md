# Bug 1805: each resume of a branch could change outcomes that it had confirmed

State: fixed

A model found it in release 0.3.0. A command first applied in a branch that had taken over, and its sender was told so. After a crash its handler failed, and the history then said `failed`.

**Cause.** Every inherited entry stayed revisable until the branch applied a command of its own, which may be never.

**Fix.** The log notes the index up to which the branch has decided entries, and the step up to which it has run actions. The ranks hold those outcomes firm.
Lowering the bound to the entries that the parent had decided would have passed the finder's script. It would not have covered a revised outcome, an action, or an entry that ends as it did in the parent. That last sends no receipt, so the gateway notes it from the ranks' applied index, a step later, by when any revision has come.

**Test.** `tests/races/test_outcomes_after_a_take_over.py`, of which six cases failed before. The seventh shows that a command which the branch has yet to reach may still differ.

**Cost.** Until a branch applies a command of its own, each batch that it repeats writes one more record. If a crash loses a revision that was over a step late, the next resume is refused, and needs another take-over. An entry that ends as it did stays revisable if the branch dies within a step of it.
