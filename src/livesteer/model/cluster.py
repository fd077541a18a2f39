"""The one file through which a run's processes find each other: `cluster.json`, in the run's folder."""

from __future__ import annotations

from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from livesteer.model.entries import Branching
from livesteer.model.errors import UsageError
from livesteer.model.release import PROTOCOL

FILE_NAME = "cluster.json"
STORE_BYTES = 10_000_000_000

Address = Annotated[str, Meta(pattern=r"^\S+:[0-9]{1,5}$")]  # HOST:PORT
Seconds = Annotated[float, Meta(gt=0)]


class GatewayPlace(Struct, frozen=True, forbid_unknown_fields=True):
    public: Address  # for clients
    tree: Address  # for stations, and for rank 0 when a run resumes or ends


class LogPlace(Struct, frozen=True, forbid_unknown_fields=True):
    """With no endpoints the log is a SQLite file beside the one gateway."""

    endpoints: list[str] = []  # etcd client URLs
    peers: list[str] = []  # peer URLs, when the run supervises its own members
    # Credentials for an existing etcd. Give absolute paths.
    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None
    user: str | None = None
    password: str | None = None
    version: int = 0  # the number of times that a member has been replaced
    joined: dict[int, int] = {}  # for each member that replaced another, the version that it came with


class Layout(Struct, frozen=True, forbid_unknown_fields=True):
    """What `init` was told about the hosts, and `replace` has changed since."""

    id: str = ""  # new at each `init`, which so overrules any topology in the log
    version: int = 0  # the number of replacements since then
    nodes_lost: int = 0  # Each ends the attempt of its time.
    port: int = 7400  # the first on each host
    hosts: dict[str, list[str]] = {}  # of the gateways and the stations, by the names that a scheduler knows
    spares: list[str] = []
    addresses: dict[str, str] = {}  # of the hosts whose names are not their addresses
    moved: dict[Address, Address] = {}  # gateways' earlier public addresses, each with its present one

    @property
    def generation(self) -> int:
        """It is greater after each `init --resume`, which puts it at the start of the id."""
        return int(self.id.rpartition("-")[0] or 0)


class Topology(Struct, frozen=True):
    """Where the roles are. A replacement changes a slot's address, and never its number or the count of slots."""

    gateways: list[GatewayPlace]
    stations: list[Address]
    standbys: list[Address]
    nodes: list[str]
    endpoints: list[str]
    peers: list[str]
    joined: dict[int, int]
    layout: Layout


class Restore(Struct, frozen=True, forbid_unknown_fields=True):
    """The log was last started from a backup, and then ended at this position."""

    number: int  # among those of the run's folder
    epoch: int  # a name that no other has
    position: int
    crc: int  # of the records up to there
    head: int = 0  # the commands in them


class Branch(Struct, frozen=True, forbid_unknown_fields=True):
    """The log began as a copy of another run's."""

    origin: str  # the id of the first run in that line
    revisable: int = 0  # Only earlier releases read this. The log says it now.
    checkpoint: str = ""  # The copy of the parent's is at this path in the folder.
    checkpoint_step: int | None = None
    until_step: int | None = None  # These two are the log's, for showing how far it has come.
    until_time: float | None = None

    @property
    def end(self) -> Branching:
        return Branching(until_step=self.until_step, until_time=self.until_time)


class Cluster(Struct, dict=True, forbid_unknown_fields=True):
    """All parts of a process share one, which only `adopt` changes. So read an address when you dial it."""

    run_id: str
    secret: str  # admits a process to the links inside the cluster
    gateways: list[GatewayPlace]
    stations: list[Address]  # with none, agents dial the one gateway
    nodes: list[str]  # names; neighbours in the list share a station
    log: LogPlace = LogPlace()
    budget: Annotated[float, Meta(gt=0, le=1)] = 0.05  # the share of step time that steering may add
    shared_cores: bool | None = None  # whether agents take CPU from ranks; None works it out from affinities
    heartbeat_s: Seconds = 0.2
    silence_s: Seconds = 0.7
    shm_dir: str = "/dev/shm"
    gather_dir: str = ""  # a shared folder within which clients may have nodes write gathers
    store_bytes: Annotated[int, Meta(gt=0)] = STORE_BYTES  # of records, on each gateway's disk
    budget_id: str = ""  # new whenever a resume is given a budget, which then replaces one that a client had set
    home: int = 0  # the inode of the folder that the file was written in, by which a copy knows that it is one
    written_in: str = ""  # that folder, as HOST:PATH, which is a lone log's home until a gateway starts
    standbys: list[Address] = []  # stations with no cell, numbered after the others, for agents that lose theirs
    layout: Layout = Layout()
    restore: Restore | None = None
    branch: Branch | None = None
    # Lets any steering client stop the solver and step it. It is off because a paused job still uses up its allocation.
    # Turn it on for teaching, debugging and runs of one's own: see journal/pausing.md.
    allow_pause: bool = False

    @property
    def origin(self) -> str:
        """The id that the log's hashes start from, and that its files and the checkpoints carry."""
        return self.branch.origin if self.branch else self.run_id

    @property
    def log_id(self) -> str:
        """Names all that is kept for the log, so that a restored one never meets what an earlier one has left."""
        return f"{self.run_id}-{self.restore.number}-{self.restore.epoch:05x}" if self.restore else self.run_id

    @property
    def topology(self) -> Topology:
        members = self.log.endpoints, self.log.peers, self.log.joined
        return Topology(self.gateways, self.stations, self.standbys, self.nodes, *members, self.layout)

    @cached_property
    def followers(self) -> list[Callable[[], None]]:
        """These are called after each change."""
        return []

    @property
    def is_superseded(self) -> bool:
        """Whether this process has learnt that `init` has since moved or restored the run."""
        return "_superseded" in self.__dict__

    def supersede(self) -> None:
        if not self.is_superseded:
            self.__dict__["_superseded"] = True
            for follow in self.followers:
                follow()

    def adopt(self, topology: Topology | None) -> bool:
        """Whether it was news."""
        if topology and self.layout.id and topology.layout.generation > self.layout.generation:
            self.supersede()
        if not topology or topology.layout.id != self.layout.id or topology.layout.version <= self.layout.version:
            return False
        for name in ("gateways", "stations", "standbys", "nodes", "layout"):
            setattr(self, name, getattr(topology, name))
        self.log = msgspec.structs.replace(
            self.log,
            endpoints=topology.endpoints,
            peers=topology.peers,
            joined=topology.joined,
            version=max(topology.joined.values(), default=0),
        )
        for follow in self.followers:
            follow()
        return True

    @property
    def all_stations(self) -> list[str]:
        return [*self.stations, *self.standbys]

    def find_node(self, host: str) -> str | None:
        """The one node that has this name, with or without its domain."""
        found = [host] if host in self.nodes else [node for node in self.nodes if same_host(node, host)]
        return found[0] if len(found) == 1 else None

    def home_station(self, node: str) -> int:
        """Nodes are dealt out in turn. Neighbours hold the same busy place, and would swamp one station."""
        if node not in self.nodes:
            raise UsageError(f"node {node!r} is not in {FILE_NAME}; set LIVESTEER_NODE to one of its nodes")
        return self.nodes.index(node) % max(len(self.stations), 1)

    def parents(self, node: str) -> list[str]:
        """Where a node's agent dials, in order.

        A lost station's nodes are dealt out to the others in turn, so that each gets an equal share of its load.
        """
        home = self.home_station(node)
        if not self.stations:
            return [self.gateways[0].tree]
        others = self.stations[home + 1 :] + self.stations[:home]
        first = self.nodes.index(node) // len(self.stations) % max(len(others), 1)
        return [self.stations[home], *others[first:], *others[:first], *self.standbys]

    def node_dir(self, node: str) -> Path:
        """Where one node's ranks and agent meet. Those of another protocol never share their memory."""
        return Path(self.shm_dir) / f"livesteer-{self.log_id}-{node}@{PROTOCOL}"


def problem_file(folder: Path, run_id: str) -> Path:
    """It holds JSON: for each object's name, the parts of its geometry as text."""
    return folder / f"problem-{run_id}"


def load_cluster(folder: str | Path) -> Cluster:
    path = Path(folder) / FILE_NAME
    try:
        cluster = msgspec.json.decode(path.read_text("utf-8-sig"), type=Cluster)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise UsageError(f"cannot read {path}: {error}") from error
    if len(cluster.gateways) > 1 and not cluster.stations:
        raise UsageError(f"{path} lists no station, and a run with several gateways needs one")
    return cluster


def same_host(one: str, other: str) -> bool:
    short, full = sorted((one.lower(), other.lower()), key=len)
    return full == short or full.startswith(f"{short}.")


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
