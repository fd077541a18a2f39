"""What a boundary must see to, as one set of flags, and which of them each shortcut can handle.

`Commands.needs` is the only place that raises them. A shortcut is taken only if every flag that is raised is on its
list. So a new duty takes the full way until somebody adds its flag to a list.

The flags are plain integers, since a set of them is tested at most steps, and an `IntFlag` takes 15 times as long.
"""

from __future__ import annotations

# These are alike on all ranks.
REPEATS = 1 << 0  # Entries are to run at steps that an earlier attempt has fixed.
OUT_OF_TURN = 1 << 1  # A branch's additions or firings wait for steps of their own.
SCHEDULES = 1 << 2  # Some are waiting.
FIELD_SCHEDULES = 1 << 3  # One of those may use the objects, itself or through a reaction.
SERIES = 1 << 4  # Some parameter follows one.
REACTING_SERIES = 1 << 5  # One of those has a reaction.
PAUSE = 1 << 6  # The run is to pause, or is a branch on the way to its end.
FIRST_CHECKS = 1 << 7  # The attempt has yet to be compared with the log's past, which takes collectives.
REFUSAL = 1 << 8  # The attempt can't go on, and the next `apply` raises.
# Ranks may differ in these, so no choice of a collective depends on them.
EFFECTS = 1 << 9  # The solver has yet to be given some.
RECEIPTS = 1 << 10  # The agent has yet to be given some.
DELETIONS = 1 << 11  # The run's folder has yet to hear of some.
_OWN = EFFECTS | RECEIPTS | DELETIONS


def _all_but(handled: int) -> int:
    """The flags that bar a shortcut which can handle these."""
    return ~handled


# A rest's reduction carries only the solver's proposal.
BARS_A_BARE_REST = _all_but(_OWN | SCHEDULES | FIELD_SCHEDULES | PAUSE | FIRST_CHECKS | REFUSAL)
# A rest's reduction has no votes for entries.
BARS_RESTING_ENTRIES = BARS_A_BARE_REST & _all_but(SERIES | REACTING_SERIES)
# Series and entries run before the reduction of `end_step`. Actions that are due take them back.
BARS_RUNNING_FIRST = _all_but(_OWN | REPEATS | SCHEDULES | FIELD_SCHEDULES | SERIES | PAUSE)
# So do entries that other ranks may lack.
BARS_RUNNING_AHEAD = BARS_RUNNING_FIRST | REPEATS
# With no entry due, the solver needn't bring its objects up to date.
BARS_STALE_OBJECTS = _all_but(_OWN | SCHEDULES | SERIES | REFUSAL)
# Nor need it once the boundary's step is known, since `Commands.apply` sees to that if an action is due.
BARS_APPLYING_WITH_STALE_OBJECTS = BARS_STALE_OBJECTS & _all_but(FIELD_SCHEDULES)
# With no entry due, the next boundary needn't call `Commands.apply`.
BARS_SKIPPING_COMMANDS = _all_but(DELETIONS)
# native/step.c does the work of `apply` and `publish`. Monitors, new declarations and a checkpoint bar that too.
BARS_ENDING_PLAINLY = _all_but(0)
