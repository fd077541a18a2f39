"""When an agent with no core of its own hands the stock views over to its ranks.

With short steps and many queries, fresh frames and the agent's work on them cost the step more than answers between
steps do, and they cost about 1.4 times what they are charged. Waiting for such a step delays a reply very little.
"""

from __future__ import annotations

from collections.abc import Sequence

from livesteer.grant import constants


def hands_over(handed_over: bool, shares: Sequence[float], income: float, step_s: float) -> bool:
    """`shares` are of step time, by the grant's KINDS."""
    upkeep, _, frames, answers, agents = shares
    if handed_over:
        return answers + agents > constants.BUSY_SHARE * income and step_s < 2 * constants.FRESH_S
    busy = agents > constants.BUSY_SHARE * income and step_s < constants.FRESH_S
    return busy and upkeep + frames + agents > constants.HANDOVER_SHARE * income
