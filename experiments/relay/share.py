"""Relays and the commands that they bring share one account: `python -m experiments.relay.share`.

The real roles run in the simulator, with 10 ms steps and one agent frozen.
"""

from itertools import product

import numpy as np

from tests.races.test_relay_share import trial

if __name__ == "__main__":
    for collective_ms, cpu_ms, rate in product((0.3, 1, 3), (0.1, 0.4), (4, 36)):
        waits, added = trial(collective_ms / 1e3, cpu_ms / 1e3, rate)
        median_s, worst_s = np.percentile(waits, [50, 100])
        print(f"{collective_ms} ms a collective, {cpu_ms} ms of CPU, {rate} a second:", end=" ")
        print(f"median {median_s:.2f} s, worst {worst_s:.2f} s, {added:+.1%}")
