"""How many streams a gather of 128 budgeted nodes keeps, when a share of pings are late by chance.

python -m experiments.bulk_streams. It is the real throttle on a modelled link that takes 100 streams with no queue.
"""

import random
from statistics import mean

from livesteer.client.bulk import throttle


def streams(late: float, pings: int, slack_s: float) -> float:
    throttle._SHARED_SLACK_S = slack_s
    draw, it, counts = random.Random(1), throttle.Throttle(2, 128, 24, trickles=True), []
    while not it.calibrated:
        it.observe(0.008, 0, 0.0)
    for _ in range(2000):
        noise_s = min(draw.expovariate(1 / 0.05) * (draw.random() < late) for _ in range(pings))
        it.observe(0.008 + noise_s + 0.005 * max(it.allowed - 100, 0), it.allowed, 0.0)
        counts.append(min(it.allowed, 100))
    return round(mean(counts))


for late in (0.0, 0.2, 0.5, 0.7):
    print(late, [streams(late, *way) for way in ((1, 0.003), (3, 0.003), (1, 0.03), (3, 0.03))])
