"""How much of the budget tracks, records and alarms may take. Nobody waits for them, so they can't be queued."""

from __future__ import annotations

ADMITTED = 0.5  # of the budget, by what they are expected to cost when each is defined
SERVED = 0.7  # of the budget, by what the ranks measure. Beyond it they leave steps out.


def room_us(budget: float, step_s: float, taken_us: float) -> float:
    """What one more may cost at each step."""
    return max(1e6 * ADMITTED * budget * step_s - taken_us, 0.0)
