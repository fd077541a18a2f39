"""What a stage is to do, as every machine's command line says it: the runs, their phases, and the faults."""

from __future__ import annotations

import hashlib
import re
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import urlsplit

from bench.phases import load_named
from bench.setting import Setting
from bench.table import ALIASES, CASES
from bench.workload import Load
from livesteer.model.cluster import Cluster, split_address

STEADY_S, TURNS_S = 20.0, 80.0
FAULT_LEAD_S, FAULT_GAP_S, FREEZE_S = 6.0, 6.0, 3.0
VARIANTS: dict[str, dict[str, Any]] = {
    "scattered": {"ownership": "scattered"},
    "no-bounds": {"bounds": False},
    "in-place": {"in_place": True},
    "share": {"frames": "shared"},
}
# Each member of the log has its turn, so one of those turns is the leader's.
USUAL_FAULTS = (
    "kill:gateway:0 freeze:gateway:1 kill:station:0 freeze:station:-1 kill:agent:-1 freeze:agent:1 "
    "kill:cell:0 freeze:cell:-1 kill:log:0 kill:log:1 kill:log:2 freeze:log:0 freeze:log:1 freeze:log:2 freeze:node:-1"
)


@dataclass(frozen=True)
class Step:
    """One phase of a run. `kind` is steady, turns, faults or roofline."""

    kind: str
    load: str
    seconds: float | None

    @classmethod
    def parse(cls, text: str) -> Step:
        match = re.fullmatch(r"(?:(turns|faults|roofline)(?:-|(?=/|$)))?([^/]*)(?:/([1-9]\d*))?", text)
        if not match or not (match[1] or match[2]):
            raise ValueError(f"{text!r} is not a phase; write one like standard, turns-tenfold:4000/60 or faults")
        load_named(name := match[2] or "standard", Load(0))
        return cls(match[1] or "steady", name, float(match[3]) if match[3] else None)


@dataclass(frozen=True)
class Run:
    """One start of the simulation and all roles."""

    name: str
    setting: Setting
    steps: list[Step]

    @classmethod
    def parse(cls, text: str, setting: Setting) -> Run:
        name, _, phases = text.partition("=")
        case, *variants = name.split("+")
        if (case := ALIASES.get(case, case)) not in CASES or not set(variants) <= VARIANTS.keys():
            cases, known = ", ".join([*CASES, *ALIASES]), ", +".join(VARIANTS)
            raise ValueError(f"{name!r} is not a run; name one of {cases}, with any of +{known}")
        for changes in (CASES[case], *(VARIANTS[variant] for variant in variants)):
            setting = replace(setting, **changes)
        if case != "lockstep":
            setting = replace(setting, pad_ms=0.0)
        elif not setting.pad_ms:
            raise ValueError("the case lockstep needs --pad-ms, a little over the slowest rank's time in the stencil")
        return cls(name, setting, [Step.parse(phase) for phase in (phases or "standard").split(",")])


@dataclass(frozen=True)
class Fault:
    """A machine does this to its own processes, `at_s` after the faults begin. A node is its agent and its ranks."""

    action: str
    role: str
    host: str
    at_s: float
    cell: str = ""  # The whole cell of the station on this host is hit at once: that station, and its nodes' agents.

    def __str__(self) -> str:
        return f"{self.action} the cell of {self.cell}" if self.cell else f"{self.action} {self.role} on {self.host}"


@dataclass(frozen=True)
class Script:
    """The last host is the client."""

    cluster: Cluster
    hosts: list[str]
    ranks: int
    port: int  # the client's; the bare tree, Saltmarsh's coordinator and each machine's ranks have those after it
    runs: list[Run]
    fault_list: str

    def __post_init__(self) -> None:
        placed = {host for hosts in self.role_hosts().values() for host in hosts}
        if absent := sorted(placed - set(self.hosts)):
            raise ValueError(f"the run's folder has a role on {absent[0]}, which is not among --hosts")
        if self.hosts[-1] in self.cluster.nodes:
            raise ValueError(f"the last of --hosts sends the load, so {self.hosts[-1]} can't be a compute node too")
        if self.ranks < len(self.cluster.nodes):
            raise ValueError(f"{self.ranks} ranks are too few for {len(self.cluster.nodes)} nodes")
        self.faults()

    def token(self, number: int) -> bytes:
        """Admits a machine to the run with this number, and to no other."""
        return hashlib.sha256(f"stage {number} {self.cluster.secret}".encode()).digest()

    @property
    def client(self) -> tuple[str, int]:
        return self.hosts[-1], self.port

    @property
    def follower(self) -> tuple[str, int]:
        """Where the client hears of rank 0's turns."""
        return self.hosts[-1], self.port + 3

    @property
    def bare_token(self) -> str:
        return self.token(-1).hex()

    @property
    def bare_gateway(self) -> str:
        return f"{self.role_hosts()['gateway'][0]}:{self.port + 1}"

    def bare_roles(self, host: str) -> dict[str, list[str]]:
        """The bare tree's processes on a host, with their arguments. It has Livesteer's cells, and one gateway."""
        hosts, nodes = self.role_hosts(), self.cluster.nodes
        del hosts["station"][len(self.cluster.stations) :]  # It has no standby.
        cells = [number * len(hosts["station"]) // len(nodes) for number in range(len(nodes))]
        stations, roles = [f"{it}:{self.port + 2}" for it in hosts["station"]], {}
        if host in nodes:
            roles["bare agent"] = [nodes.index(host), 1, "-", stations[cells[nodes.index(host)]]]
        if host in hosts["station"]:
            cell = hosts["station"].index(host)
            roles["bare station"] = [cells.index(cell), cells.count(cell), stations[cell], self.bare_gateway]
        if host == hosts["gateway"][0]:
            roles["bare gateway"] = [0, len(nodes), self.bare_gateway, "-"]
        return {role: list(map(str, words)) for role, words in roles.items()}

    def ranks_on(self, node: str) -> range:
        nodes = self.cluster.nodes
        return range(*(-(-self.ranks * (nodes.index(node) + more) // len(nodes)) for more in (0, 1)))

    def role_hosts(self) -> dict[str, list[str]]:
        cluster = self.cluster
        return {
            "agent": cluster.nodes,
            "gateway": [split_address(place.public)[0] for place in cluster.gateways],
            "log": [urlsplit(peer).hostname or "" for peer in cluster.log.peers],
            "station": [split_address(address)[0] for address in cluster.all_stations],
        }

    def faults(self) -> list[Fault]:
        """Those that name a process which this run doesn't have are left out."""
        faults: list[Fault] = []
        for word in self.fault_list.split():
            match = re.fullmatch(r"(kill|freeze):(gateway|station|agent|log|node|cell):(-?\d+)", word)
            if not match or match[0].startswith("kill:node"):
                raise ValueError(f"{word!r} is not a fault; write one like kill:gateway:0 or freeze:node:-1")
            role, index = {"node": "agent", "cell": "station"}.get(match[2], match[2]), int(match[3])
            hosts, at_s = self.role_hosts()[role], faults[-1].at_s + FAULT_GAP_S if faults else FAULT_LEAD_S
            if role == "station":  # A standby carries nothing, so hurting it would test nothing.
                hosts = hosts[: len(self.cluster.stations)]
            if not -len(hosts) <= index < len(hosts):
                continue
            if match[2] == "cell":
                nodes = [it for it in self.cluster.nodes if self.cluster.home_station(it) == index % len(hosts)]
                faults += [Fault(match[1], "agent", it, at_s, hosts[index]) for it in nodes]
                faults.append(Fault(match[1], role, hosts[index], at_s, hosts[index]))
            else:
                faults.append(Fault(match[1], match[2], hosts[index], at_s))
        return faults
