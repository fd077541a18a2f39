"""The helpers that tests/launch/test_losses.py shares with other tests."""

from __future__ import annotations

from livesteer.launch.plan import count_up_from, plan_cluster
from livesteer.model.cluster import Cluster, Layout, LogPlace


def laid_out(spares: int = 2) -> Cluster:
    hosts = {"gateway": ["g1", "g2", "g3"], "station": ["c1", "c3"]}
    layout = Layout("id", hosts=hosts, spares=[f"x{number}" for number in range(spares)])
    nodes = ["c1", "c2", "c3"]
    return plan_cluster(nodes, hosts["gateway"], ["c1"], count_up_from(7400), LogPlace(), ["c3"], layout=layout)
