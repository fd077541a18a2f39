"""Would several votes in flight shorten waits? A model: `python -m experiments.speed.overlapping_votes`.

Four uncoupled ranks have uneven steps. A vote starts every `gap` steps, and each rank finishes it `window` steps later.
A command applies at the end of the first vote that no rank had started when it came. Today, gap = window + 1.
"""

from __future__ import annotations

import numpy as np

RANKS, STEPS = 4, 100_000


def _trial(window: int, gap: int, seed: int) -> str:
    random = np.random.default_rng(seed)
    work = random.uniform(0.1, 1, (STEPS, RANKS)) / 0.55
    at = np.zeros((STEPS, RANKS))
    for step in range(1, STEPS):
        at[step] = at[step - 1] + work[step]
        if step >= window and (step - window) % gap == 0:
            at[step] = np.maximum(at[step], at[step - window].max())
    starts = np.arange(0, STEPS - window, gap)
    sent = random.uniform(0, at[starts[-1]].min(), 10_000)
    waits = at[starts[at[starts].min(1).searchsorted(sent)] + window].max(1) - sent
    return "{:.0f}/{:.0f}".format(*np.percentile(waits, [50, 99])) + f" {at[-1].mean() / STEPS - 1:+.2%}"


if __name__ == "__main__":
    print("Waits' p50/p99 in steps, and what is added to the step:")
    for window, gap in ((8, 9), (16, 17), (24, 25), (16, 4), (20, 4), (24, 4), (24, 1)):
        print(f"window {window:2}, gap {gap:2}:", "; ".join(_trial(window, gap, seed) for seed in (1, 2, 3)))
