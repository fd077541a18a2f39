"""Records, a track and alarms that stay in force through a soak, and what they must hold whenever a job has ended.

Saltmarsh's `age` equals the step in every cell, so most right values need no replay.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np

from bench.record import Logged
from bench.workload import Grid

_ALARM_STEPS = 150  # between the alarms' limits, so that they fire in different jobs
_ALARMS = 3


class Keeping:
    def __init__(self, run: Any, grid: Grid) -> None:
        places = np.reshape(grid.box([0.21, 0.33, 0.77, 0.69]), (2, 2)).tolist()
        ages = {"field": "age", "at": places}
        self._limits = {f"alarm{it}": _ALARM_STEPS * 4**it for it in range(_ALARMS)}
        tickets = {
            "ages": run.record("ages", "water", "probe", ages),
            "speeds": run.record("speeds", "water", "probe", ages | {"field": "speed"}),
            "lifetime": run["water"].track("lifetime", "age >= 0", how="duration", shape=(16, 16)),
            **{name: run.alarm(name, "water", "probe", ages, above=it) for name, it in self._limits.items()},
        }
        self._indices = [it.index for it in tickets.values()]
        self._fired: list[str] = []
        self.summary = ""
        self._first = {name: it.wait().step for name, it in tickets.items()}
        self._shown: dict[int, list[float]] = {}

    def own(self, history: list[Logged]) -> list[int]:
        """The indices of its monitors, and of one firing of each alarm that has fired."""
        firings = {it.args.get("alarm"): it.index for it in history}
        return [*self._indices, *(firings[name] for name in self._fired)]

    def _changed_speeds(self, run: Any) -> dict[int, list[float]]:
        """The speeds that were shown after an earlier job, and are not the same now."""
        series = run.series("speeds", since_step=0)
        now = dict(zip(series.steps.tolist(), series.values.tolist(), strict=True))
        lost = {step: it for step, it in self._shown.items() if now.get(step) != it}
        self._shown = now
        return lost

    def check(self, run: Any, last_step: int) -> Iterator[str]:
        ages = run.series("ages", since_step=0)
        lacking = sorted({*range(self._first["ages"], last_step + 1)} - {*ages.steps.tolist()})
        if lacking or ages.gaps:
            yield f"by step {last_step} a record lacks {len(lacking)} steps from {lacking[:1]}, and names {ages.gaps}"
        if not np.ma.filled(ages.values == ages.steps[:, None], False).all():
            yield f"by step {last_step} a record has a wrong value"
        if lost := self._changed_speeds(run):
            yield f"by step {last_step}, {len(lost)} recorded steps from {min(lost)} have been lost or changed"
        times = dict(zip(ages.steps.tolist(), ages.times.tolist(), strict=True))
        track = run["water"].tracked("lifetime", last_kept=True, allow_partial=True)
        lifetime = track.time - times.get(self._first["lifetime"], np.nan)
        if (track.since_step, track.step, track.steps_missed) != (self._first["lifetime"], last_step, 0):
            yield f"by step {last_step} the track has {track.since_step} to {track.step}, less {track.steps_missed}"
        elif track.missing:
            yield f"by step {last_step} the track lacks {track.missing}"
        elif not np.allclose(np.ma.filled(track.value, np.nan), lifetime, rtol=1e-12):
            yield f"by step {last_step} the track has not counted each step once"
        alarms = {it.name: it for it in run.alarms()}
        for name, limit in self._limits.items():
            if alarms[name].step != (limit + 1 if limit < last_step else None) or alarms[name].steps_missed:
                yield f"by step {last_step} the alarm for ages above {limit} is {alarms[name]}"
        self._fired = [name for name, it in alarms.items() if it.fired]
        self.summary = (
            f"{len(ages.steps)} steps recorded and tracked up to {last_step}; {len(self._fired)} alarms fired"
        )
