"""The newest topology, which an agent leaves in its node's folder. Rank 0 needs the gateways' addresses to close."""

from __future__ import annotations

from contextlib import suppress

import msgspec

from livesteer.model.cluster import Cluster, Topology

_NAME = "topology"


def leave_for_ranks(cluster: Cluster, node: str) -> None:
    with suppress(OSError):
        draft = cluster.node_dir(node) / f"{_NAME}.new"
        draft.write_bytes(msgspec.json.encode(cluster.topology))
        draft.rename(draft.with_name(_NAME))


def take_from_agent(cluster: Cluster) -> None:
    pattern = cluster.node_dir("*")
    with suppress(OSError):
        for path in pattern.parent.glob(f"{pattern.name}/{_NAME}"):
            cluster.adopt(msgspec.json.decode(path.read_bytes(), type=Topology))
