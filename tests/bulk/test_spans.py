"""The arithmetic behind the gather benchmark's step time."""

import numpy as np
import pytest

from bench.spans import lost_time
from bench.waits import Steps


@pytest.mark.parametrize("added", [0.0, 0.05, 0.1])
def test_added_time_is_found_in_spans_of_a_few_steps_despite_regrids_and_drift(added):
    busy = [(30.0 * turn + 20, 30.0 * turn + 23.3) for turn in range(20)]
    quiet = [(max(30.0 * turn - 6.7, 0), 30.0 * turn + 20) for turn in range(21)]
    times = [0.0]
    for step in range(1, 600):
        now, work_s = times[-1], (2.0 if step % 4 == 0 else 1.0) * (1 + step / 3000)
        while work_s > 1e-9:
            done_s = min(work_s, 0.01)
            now, work_s = now + done_s * (1 + added * (20 <= now % 30 < 23.3)), work_s - done_s
        times.append(now)
    found = lost_time(Steps(np.arange(600), np.array(times), np.zeros(600)), quiet, busy, 4)
    assert found["added_percent"] == pytest.approx(added * 100, abs=0.5)
