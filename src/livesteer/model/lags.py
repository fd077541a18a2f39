"""When an agent leaves a slow station, or a client a slow gateway. A lag is what that part adds to a round trip.

No two lags satisfy both rules, so steady ones never make anybody go to and fro.
"""

SLOW_S = 0.04


def is_much_better(other_s: float, present_s: float) -> bool:
    return present_s > max(SLOW_S, 3 * other_s)


def is_no_worse(home_s: float, present_s: float) -> bool:
    return home_s <= max(0.75 * SLOW_S, 1.5 * present_s)
