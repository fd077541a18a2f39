"""Fitting a local cluster to this machine: which cores each process gets, and how patient its links are."""

from __future__ import annotations

import os
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

from livesteer.model.cluster import Cluster
from livesteer.model.errors import UsageError

Cores = Sequence[int] | Literal["ranks"]

CROWD_PROCESSES_MIN = 100
CROWD_PER_CORE_MIN = 8


@dataclass(frozen=True)
class Pins:
    """Cores are dealt out to a role's processes in turn, one each; an empty list leaves them to the scheduler.

    "ranks" puts an agent on the cores of its own node's ranks, and a station or gateway on those of all ranks.
    Log members may use any of the gateways' cores.
    """

    ranks: Sequence[int] = ()
    agents: Cores = ()
    stations: Cores = ()
    gateways: Cores = ()

    def __post_init__(self) -> None:
        for role, cores in vars(self).items():
            if isinstance(cores, str):
                if not self.ranks:
                    raise UsageError(f"the {role} can share the ranks' cores only if the ranks are pinned too")
            elif absent := [core for core in cores if not 0 <= core < (os.cpu_count() or 1)]:
                raise UsageError(f"cannot pin the {role} to core {absent[0]}: this machine has {os.cpu_count()} cores")

    def cores(self, role: str, index: int, ranks: int, nodes: int) -> list[int]:
        wanted = {"agent": self.agents, "station": self.stations}.get(role, self.gateways)
        if not isinstance(wanted, str):
            return list(wanted) if role == "log" or not wanted else [wanted[index % len(wanted)]]
        own = ranks_of_node(index, ranks, nodes) if role == "agent" else range(ranks)
        return sorted({self.ranks[rank % len(self.ranks)] for rank in own or range(ranks)})


def ranks_of_node(index: int, ranks: int, nodes: int) -> range:
    """Rank r is on node r * nodes // ranks."""
    return range(-(-index * ranks // nodes), -(-(index + 1) * ranks // nodes))


def crowd_settings(processes: int, cores: int) -> dict[str, Any]:
    """Cluster fields for a machine with far more processes than cores, and none for any other.

    There a healthy process can wait seconds for a core, which must not be taken for silence. Nor does step time
    mean anything, so agents are charged as if they had cores of their own.
    """
    if processes < max(CROWD_PROCESSES_MIN, CROWD_PER_CORE_MIN * cores):
        return {}
    usual = Cluster("", "", [], [], [])
    scale = max(3.0, processes / cores / 8)
    return {"heartbeat_s": usual.heartbeat_s * scale, "silence_s": usual.silence_s * scale, "shared_cores": False}
