"""Laying a run out on a list of hosts: the cells, and each process's address."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from typing import Any

from livesteer.launch.folder import new_identity
from livesteer.model.cluster import Cluster, GatewayPlace, LogPlace, same_host
from livesteer.model.errors import UsageError

PORT_DEFAULT = 7400
CELL_SIZE_DEFAULT = 32
DIRECT_NODES_MAX = 8  # so few cost a lone gateway less than a station would: see journal/query-path.md

Allocate = Callable[[str], str]  # a host -> a HOST:PORT on it that nothing else in the run has


def count_up_from(port: int) -> Allocate:
    """Each host's ports start at `port`, so a firewall needs one short range."""
    taken: dict[str, dict[str, int]] = {}  # each spelling's last port, by the name's first part

    def allocate(host: str) -> str:
        own = "127.0.0.1" if host.lower() == "localhost" else host
        alike = taken.setdefault(own.lower().partition(".")[0], {})
        chosen = alike[own] = max((last + 1 for name, last in alike.items() if same_host(name, own)), default=port)
        if chosen > 65_535:
            raise UsageError(f"{host} needs more ports than there are from {port} up; choose a lower --port")
        return f"{host}:{chosen}"

    return allocate


def cell_leaders(nodes: Sequence[str], cell_size: int) -> list[str]:
    """The first node of each cell, as `Cluster.home_station` divides them: evenly, `cell_size` at most."""
    return list(nodes[: math.ceil(len(nodes) / cell_size)])


def plan_cluster(
    nodes: Sequence[str],
    gateway_hosts: Sequence[str],
    station_hosts: Sequence[str],
    allocate: Allocate,
    etcd: LogPlace,
    standby_hosts: Sequence[str] = (),
    **settings: Any,
) -> Cluster:
    """A new run. With several gateways and no `etcd` of the user's, each gateway's host has a log member too."""
    gateways = [GatewayPlace(public=allocate(host), tree=allocate(host)) for host in gateway_hosts]
    log = etcd
    if len(gateway_hosts) > 1 and not etcd.endpoints:
        members = [*gateway_hosts, gateway_hosts[0]] if len(gateway_hosts) == 2 else gateway_hosts
        endpoints, peers = ([f"https://{allocate(host)}" for host in members] for _ in range(2))
        log = LogPlace(endpoints, peers)
    run_id, secret = new_identity()
    stations, standbys = ([allocate(host) for host in hosts] for hosts in (station_hosts, standby_hosts))
    return Cluster(run_id, secret, gateways, stations, list(nodes), log, standbys=standbys, **settings)
