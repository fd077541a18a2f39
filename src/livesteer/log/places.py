"""Where the run's own members are. A member that replaces a lost one brings the news, and the others pass it on."""

from __future__ import annotations

from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.cluster import Cluster


class Places(Struct, frozen=True):
    version: int = -1
    endpoints: list[str] = []
    peers: list[str] = []

    @classmethod
    def of(cls, cluster: Cluster) -> Places:
        return cls(cluster.log.version, cluster.log.endpoints, cluster.log.peers)

    def update(self, cluster: Cluster) -> bool:
        """Whether they were news."""
        if is_news := self.version > cluster.log.version:
            cluster.log = replace(cluster.log, version=self.version, endpoints=self.endpoints, peers=self.peers)
        return is_news
