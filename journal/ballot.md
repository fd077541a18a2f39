# What the ballot compares

## The problem

Ranks must apply the same entries at the same step, and must not apply different entries that share an index. One
minimum can find the lowest index that all hold, but no rank knows beforehand which hash to offer for it.

## Options

1. **Compare the last entry's hash, and otherwise the lowest index of the ballot before.** Right, and a steady stream
   advances, one ballot late. We expected "otherwise" to be rare. On 58 machines with 1.15 s steps it was the rule:
   fast nodes vote 200–400 ms before slow ones, so at 4 commands a second some command nearly always falls between the
   first vote and the last. Confirmations took 2.2–2.5 s at the median and 4.0 s at worst, against a target of 2.35 s.
   The commands' budget was also tight in that run, so not all of this is the ballot's.
2. **A second reduction** at the index just found. It adds a synchronisation on every step with commands, 10 ms or more
   on those links. Not built.
3. **Compare at rungs** 0, 1, 2, 3, 4, 6, 9, 32 and 256 above the last lowest index. Sixteen more floats, filled in
   only while entries are pending. The frontier moves to the highest rung that all hold.

We chose 3. With it, on 58 machines at 120 ms steps, confirmations took 190–220 ms at the median. The two runs differ in
more than the ballot, so this is not a clean comparison.

## Other things that the ballot came to carry

- **A handler's failure** was first read from each node afterwards. The independent check showed a handler raising
  behind a dead agent, and "applied" saved for good. A batch with a simulation's own commands now ends in one small
  reduction, so every rank knows. Stock commands can't fail, and skip it.
- **A hash of the registered reactions** rides with the step number. A reaction ends a batch, so ranks that registered
  different ones would have applied later commands at different steps, silently.
- **A flag for new declarations,** which makes the ranks compare them once.

Ballots for solvers with no reduction are in `codes-drift.md`, and the relay in `relay.md`.
