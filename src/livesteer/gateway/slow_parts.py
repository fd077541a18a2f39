"""Finds the parts of a run that are slow, from the timings that have come up the tree.

A slow process makes each of its links look slow, so the links of one that is named are not.
"""

from __future__ import annotations

from statistics import median_low

from livesteer.model.cluster import Cluster
from livesteer.tree.children import Children

# A delay is slow from so many times the usual one of its kind, with that bar kept between these two.
DELAY_TIMES, DELAY_S_MIN, DELAY_S_MAX = 4, 0.025, 0.08
WORK_TIMES, WORK_S_MIN = 1.5, 0.01  # A slow node's work exceeds the usual by this factor, and by this much.


class Survey:
    """`delay_s` has what each station and gateway adds to a query, and `slow` has a sentence for each slow part."""

    def __init__(self, cluster: Cluster, index: int, children: Children) -> None:
        self.slow: dict[str, str] = {}
        self.nodes = {} if cluster.stations else children.node_timings()
        stations = {name: it.stamper for name, it in children.by_name.items() if cluster.stations and not it.silent}
        timed = [pair for station in stations.values() for pair in station.cell.nodes.items()]
        # An agent that is trying another station is timed by both, and tells only its own of its work.
        self.nodes |= dict(timed) | {node: it for node, it in timed if it.work_s}

        own = f"gateway{index}"
        self.gateways = {own: "ok"}
        self.delay_s = {own: children.lag_s}
        heard = [it.cell.gateways_s for it in stations.values() if it.cell.gateways_s]
        for number, lags_s in enumerate(zip(*heard, strict=False)):
            if number != index:
                known_s = [it for it in lags_s if it is not None]
                self.gateways[f"gateway{number}"] = "ok" if known_s else "lost"
                if known_s:
                    self.delay_s[f"gateway{number}"] = min(known_s)

        # What all gateways have in common is the stations' delay. A lone gateway can be sure only of its own pauses.
        shared_s = min(self.delay_s.values()) if len(self.delay_s) > 1 else children.lag_s - children.held_s
        for name, delay_s in _outliers({name: it - shared_s for name, it in self.delay_s.items()}).items():
            self.slow[name] = f"{name} or its link adds {_ms(delay_s)}"
        stations_s = {name: max(it.trip.value, it.cell.held_s) for name, it in stations.items()}
        self.delay_s |= stations_s
        if own not in self.slow:
            for name, delay_s in _outliers(stations_s).items():
                cause = "pauses add" if stations[name].cell.held_s > DELAY_S_MIN else "link adds"
                self.slow[name] = f"{name}'s {cause} {_ms(delay_s)}"
        excused = {node for name in self.slow.keys() & stations.keys() for node in stations[name].cell.nodes}
        if stations or own not in self.slow:
            links_s = {node: it.link_s for node, it in self.nodes.items() if node not in excused}
            for node, delay_s in _outliers(links_s).items():
                self.slow[node] = f"{node}'s agent or link adds {_ms(delay_s)}"
        self._name_slow_work()

    def _name_slow_work(self) -> None:
        usual_s = median_low([it.work_s for it in self.nodes.values() if it.work_s] or [0.0])
        bar_s = max(WORK_TIMES * usual_s, usual_s + WORK_S_MIN)
        for node, it in self.nodes.items():
            if it.work_s > bar_s:
                self.slow[node] = f"{node} works for {_ms(it.work_s)} of a step, where {_ms(usual_s)} is usual"


def _outliers(delays_s: dict[str, float]) -> dict[str, float]:
    bar_s = min(max(DELAY_TIMES * median_low(delays_s.values() or [0.0]), DELAY_S_MIN), DELAY_S_MAX)
    return {name: it for name, it in delays_s.items() if it > bar_s}


def _ms(seconds: float) -> str:
    return f"{1e3 * seconds:.0f} ms"
