# A command that fails again

Bugs 369, 423, 427 and 429 had one cause: `failed` counted as one outcome, though two failures can leave different states. Each fix had its own idea of "the same", in one of the three places that need one.

**The rule** is in `model/failing.py`. Two failures are alike if they are at the same part of the group, with the same words apart from numbers.

| A later attempt's failure | Its group's stock commands | The history |
|---|---|---|
| Is alike | End as they did, whatever the ranks' layout makes the handler disturb | Stands, unless other ranks have raised |
| Is alike, but a resumed handler has called `edit` | Stay | Is revised, if they had been taken back |
| Is not | Are judged afresh | Is revised |

The ranks apply it to entries, the log to actions, and a resume to its checkpoint's outcomes. A group's error is now broadcast from the first rank that raised. So all ranks judge the same words, and a checkpoint keeps them.
Before, a job that died after a checkpoint could leave the log with the other attempt's verdict, and a replay followed that.

| Weighed | Why not |
|---|---|
| Always judging afresh, with ghosts left out | Whether a change falls in a written patch still depends on the layout, and a replay can't revise the log |
| Comparing whole errors | Addresses and a rank's own values differ in every run, so bug 369 would return for such handlers |
| Heeding `edit` in a replay too | A handler may call it only where it has neighbours, and the replay would differ silently |
| Revising `pieces` | They count the patches of the attempt that first saved them, and change with the ranks though the state doesn't |

**Limit.** A changed handler that fails with the same words, and now writes to the group's patches with no `edit`, can't be told from one on another layout. Those patches are put back, as the history says.

**Taking back is now all or nothing.** It called `on_edit` as it went, so one that raised left its rank changed and the others restored. Now every `edit` comes first, and the ranks agree before any value is put back.

**Cost.** A failed group takes a broadcast, and a repeated failure a reduction. A resume on another number of ranks may mark a failure `revised`.

**Since format 4,** [outcomes have fields](history-states-facts.md) for all of this, and no words are compared.
