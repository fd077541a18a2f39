"""A gateway's status and counters, in Prometheus's text format."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator, Mapping
from itertools import accumulate
from typing import Any

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from livesteer.front.connections import Connections
from livesteer.gateway import waits
from livesteer.wire import api

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
RUN_STATES = ("waiting", "running", "paused", "stalled", "dead", "unreachable", "ended")
NODE_STATES = ("ok", "silent", "lost", "never seen")


def render(connections: Connections) -> bytes:
    registry = CollectorRegistry()
    registry.register(_Figures(connections))
    ProcessCollector(registry=registry)
    return generate_latest(registry)


class _Figures(Collector):
    def __init__(self, connections: Connections) -> None:
        self._connections = connections

    def collect(self) -> Iterator[Metric]:
        connections = self._connections
        status: api.Status = connections.gateway.status()
        held = connections.memory.bytes_max - connections.memory.free
        for name, doc, value in (
            ("attempt", "How often the ranks have been started", status.attempt),
            ("step", "The newest step that all ranks have published", status.step),
            ("model_time", "That step's time, in the model's units", status.time),
            ("step_seconds", "The time that a step takes", status.step_s),
            ("overhead_ratio", "The share of step time that steering takes", status.overhead),
            ("budget_ratio", "The share of step time that steering may take", status.budget),
            ("ranks", "Ranks in the run", status.ranks),
            ("ranks_reachable", "Ranks that this gateway can reach", status.ranks_reachable),
            ("ranks_dead", "Ranks that have died", len(status.dead_ranks)),
            ("commands_logged", "The index of the newest logged command", status.logged),
            ("commands_applied", "The index of the newest applied command", status.applied),
            ("problems", "Problems that `livesteer status` lists", len(status.problems)),
            ("needs_person", "Reasons for which the run needs a person", len(status.needs_person)),
            ("unserved", "Reasons for which this gateway's users are not being served", len(status.unserved)),
            ("slow_parts", "Nodes, stations, gateways and disks that are slow", len(status.slow)),
            ("connections", "Open connections on the public port", len(connections.open)),
            ("client_bytes", "Memory held for clients' requests and replies", held),
        ):
            if value is not None:
                yield GaugeMetricFamily(f"livesteer_{name}", doc, value)
        states = {state: int(state == status.state) for state in RUN_STATES}
        nodes = dict.fromkeys(NODE_STATES, 0) | Counter(node.state for node in status.nodes)
        gauge, counter = GaugeMetricFamily, CounterMetricFamily
        yield _family(gauge, "run_info", "The run that this gateway serves", "run_id", {status.run_id: 1})
        yield _family(gauge, "state", "1 for the run's present state", "state", states)
        yield _family(gauge, "overhead_part_ratio", "What the overhead is made of", "part", status.shares)
        yield _family(
            gauge, "held_back_seconds", "The wait for a user's next expensive request", "user", status.held_back
        )
        yield _family(gauge, "log_sync_seconds", "The time that a sync of the log takes", "disk", status.log_sync_s)
        work_s = {node.name: node.work_s for node in status.nodes if node.work_s is not None}
        delay_s = {node.name: node.link_s for node in status.nodes if node.link_s is not None} | status.delay_s
        yield _family(gauge, "node_work_seconds", "A node's own work in a step", "node", work_s)
        yield _family(gauge, "delay_seconds", "What a part and its link add to a round trip", "part", delay_s)
        yield _family(gauge, "slow", "1 for each part that is slow", "part", dict.fromkeys(status.slow, 1))
        yield _family(gauge, "gateways", "Gateways in each state", "state", Counter(status.gateways.values()))
        lanes = {lane: int(lane == status.lane) for lane in ("frames", "boundary")}
        yield _family(gauge, "lane", "1 for the way in which meshes are read now", "lane", lanes)
        yield _family(gauge, "nodes", "Nodes in each state", "state", nodes)
        yield _family(gauge, "stations", "Stations in each state", "state", Counter(status.stations.values()))
        yield _family(gauge, "holding_up", "Nodes that hold up the step", "node", Counter(status.holding_up))
        yield _family(gauge, "pieces", "Pieces of each object", "object", status.pieces)
        for kind, doc in (("query", "A query's wait in this gateway"), ("ack", "A command's wait for its ack there")):
            yield _histogram(f"{kind}_wait_seconds", f"{doc}, by outcome", connections.gateway.waits()[kind])
        yield _family(counter, "gateway_events", "What the gateway has done", "event", connections.gateway.counters)
        yield _family(counter, "port_events", "What the public port has seen", "event", connections.counters)


def _histogram(name: str, doc: str, found: waits.Waits) -> Metric:
    family = HistogramMetricFamily(f"livesteer_{name}", doc, labels=["outcome"])
    for outcome, counts in found.counts.items():
        buckets = zip(map(floatToGoString, waits.BOUNDS_S), accumulate(counts), strict=True)
        family.add_metric([outcome], list(buckets), found.sums_s[outcome])
    return family


def _family(kind: Any, name: str, doc: str, label: str, values: Mapping[str, float]) -> Metric:
    family = kind(f"livesteer_{name}", doc, labels=[label])
    for key, value in sorted(values.items()):
        family.add_metric([key], value)
    return family
