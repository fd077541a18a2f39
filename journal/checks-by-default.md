# Which contracts an ordinary run checks

## The problem

Several wrong answers need a solver that breaks a contract, and only [the checking mode](checking-mode.md) found them at once. A check belongs in every run if it is exact, and adds nothing to a step in which nothing has changed.

## Turned on

| Contract | The check | What it costs |
|---|---|---|
| [Equal parameters](bugs/bug-833-unlike-parameters-shown-as-one.md) | A changed value is news for the next ballot | The table below |
| Steady proposals | The proposal after a write is taken back must equal the one before the write. If not, the status says so | One comparison of two lists, in a step that takes a write back |
| [Independent hooks](bugs/bug-2055-hooks-see-the-last-steps-diagnostics.md) | No check. `on_access` is called again after the proposal, which cures its case | One call, in a shown step that has commands |
| [Delete before saving](bugs/bug-717-resume-a-deletion-behind.md) | Its notes now reach branches and restored folders | Nothing in a step |

The check of proposals only reports, and only if a write happens to be taken back. An unsteady proposal still [makes a replay differ](bugs/bug-1707-proposal-that-mends-the-state.md). `test_the_status_names_a_proposal_that_differs_when_it_is_made_again` failed before it.

This is the median time of the assignment and `end_step`, in µs, on one unsteered rank with steps of 25 ms. Old and new ran side by side on one core of a busy machine, three times. The new code also [stores each step's time](bugs/bug-2052-stalled-status-has-an-old-time.md).

| The solver | Before | After |
|---|---|---|
| Assigns nothing | 134, 124, 139 | 128, 119, 134 |
| Assigns the same value | 147, 136, 153 | 141, 134, 149 |
| Assigns a new value | 142, 138, 152 | 192, 183, 192 |

My first measurement had no pause between steps, and showed no cost at all. Steps that short have few ballots.

## Not turned on

These were not built. The figures are of their main parts, for 484 patches of 32 by 32 cells, and each is the best of 15.

**[One owner](bugs/bug-74-overlaps-unnoticed.md).** The hashes of patches' corners add up to the domain's only for a tiling, and a rank's took 102 µs. But the ranks' reduction is a minimum, and a minimum is the same with a copy as without it.
A sum would need a second collective at each regrid, or a word for every rank. With 4,096 more words, a reduction among three ranks took 52 µs in place of 17. The ranks can't know beforehand that one has regridded, so either every step would carry those words, or each regrid would take a collective. Patches can move at every step.

**[True bounds](bugs/bug-338-false-bounds.md).** Comparing every cell with its bound took 216 µs, where copying the field took 293. So a separate pass would make a copied frame of such a field about 70% dearer. A pass that does both might be nearly free, but the copy knows nothing of patches and ghosts. It would not help shared arrays, or ranks that answer.

**[Repeatable handlers](bugs/bug-1094-resume-compares-no-values.md).** Digests of the edited rows alone are not exact. A sound handler may fill a row of zeros from another field, which differs in its last bits on another number of ranks. It then has the same rows before, and others after.
The exact key is the whole state, which the checking mode uses. Two digests of one such field took 1.8 ms, and that would be for every field and every handler.

**[Current objects](bugs/bug-2056-stale-arrays-at-the-last-step.md).** The only exact rule takes the last step from sound solvers.
