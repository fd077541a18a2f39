"""Each process's own view of the cluster, so that a fault harness can put a proxy on any one link."""

from __future__ import annotations

from collections.abc import Callable

from msgspec.structs import replace

from livesteer.model.cluster import Cluster, GatewayPlace

Route = Callable[[str, str, str], str]  # (source, target, the target's HOST:PORT) -> what the source should dial

_DIALS = {
    "client": {"public"},
    "ranks": {"tree"},
    "agent": {"station"},
    "station": {"tree"},
    "gateway": {"tree", "log"},
}


def seen_from(source: str, cluster: Cluster, route: Route) -> Cluster:
    """`route` is asked once for each address that `source` may dial. Its own stay as they are, since it binds them."""
    role = source.rstrip("0123456789")
    dials = {"tree"} if role == "agent" and not cluster.stations else _DIALS.get(role, set())

    def reach(kind: str, target: str, address: str) -> str:
        return route(source, target, address) if kind in dials and target.partition(".")[0] != source else address

    gateways = [
        GatewayPlace(reach("public", f"gateway{i}.public", place.public), reach("tree", f"gateway{i}.tree", place.tree))
        for i, place in enumerate(cluster.gateways)
    ]
    stations = [reach("station", f"station{i}", address) for i, address in enumerate(cluster.stations)]
    urls = [url.partition("://") for url in cluster.log.endpoints]
    endpoints = [f"{scheme}://{reach('log', f'log{i}', address)}" for i, (scheme, _, address) in enumerate(urls)]
    return replace(cluster, gateways=gateways, stations=stations, log=replace(cluster.log, endpoints=endpoints))
