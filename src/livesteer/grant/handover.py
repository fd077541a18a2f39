"""When an agent with no core of its own hands the stock views over to its ranks.

With many queries, fresh frames and the agent's work on them cost the step more than answers between steps do, and they
cost about 1.4 times what they are charged. Waiting for a short step delays a reply very little. Waiting for a long one
is still better than a refusal.
"""

from __future__ import annotations

from collections.abc import Sequence

from livesteer.grant import constants
from livesteer.grant.grant import Funds


def hands_over(handed_over: bool, shares: Sequence[float], funds: Funds, step_s: float) -> bool:
    """`shares` are of step time, by the grant's KINDS."""
    upkeep, _, frames, answers, agents = shares
    busy = constants.BUSY_SHARE * funds.income
    if handed_over:
        return answers + agents > busy and (step_s < 2 * constants.FRESH_S or 4 * funds.queries_s < 3 * funds.full_s)
    worth_waiting = step_s < constants.FRESH_S or (frames > busy and 4 * funds.queries_s < funds.full_s)
    return worth_waiting and agents > busy and upkeep + frames + agents > constants.HANDOVER_SHARE * funds.income
