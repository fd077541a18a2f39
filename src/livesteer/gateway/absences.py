"""Says which nodes a reply lacks, and where their pieces may be.

Hundreds of replies may lack the same hundreds of nodes at once, so each description is made once for a list of members.
"""

from __future__ import annotations

from functools import lru_cache

from livesteer.model import bits, cover
from livesteer.model.catalogue import query_key
from livesteer.model.spec import ObjectSpec
from livesteer.wire import api, tree

SHARE = "; each node needs an agent that sees the ranks' shared memory, so a container must use the host's /dev/shm"
_REASONS = {
    "ok": "it did not answer in time, or could not keep the step",
    "silent": "it has fallen silent",
    "lost": "its link to the steering network is down",
}
_KEPT = 64


class Absences:
    def __init__(self, members: list[tree.Member]) -> None:
        self.members = members
        self.cover_of = lru_cache(_KEPT)(self._cover_of)
        self._lists = lru_cache(_KEPT)(self._list)
        self._ranks = [bits.unpack(it.ranks) for it in members]
        self._specs: dict[str, ObjectSpec] = {}  # They are listed by query key.
        self._gaps: dict[tuple[str, int, str, bytes | None], api.Gap] = {}

    def gaps(self, missing: int, spec: ObjectSpec, serial: int, unmoved_from: float) -> list[api.Gap]:
        """No piece has moved from the frame `unmoved_from` to this one. The list is shared, so nobody may change it."""
        self._specs[key := query_key(spec)] = spec
        return self._lists(missing, key, serial, unmoved_from)

    def _cover_of(self, ranks: int, key: str, serial: int) -> int | None:
        """Where these ranks' pieces may be, if their nodes reported this frame. Patches move, so no other will do."""
        tiles = 0
        for member, own in zip(self.members, self._ranks, strict=True):
            if own & ranks:
                if key not in member.covers.get(serial, ()):
                    return None
                ranks &= ~own
                tiles |= bits.unpack(member.covers[serial][key])
        return None if ranks else tiles

    def _list(self, missing: int, key: str, serial: int, unmoved_from: float) -> list[api.Gap]:
        gaps = []
        for member, own in zip(self.members, self._ranks, strict=True):
            if ranks := own & missing:
                missing &= ~ranks
                covers = member.covers.get(serial)
                if covers is None and unmoved_from <= member.serial <= serial:
                    covers = member.covers.get(member.serial)
                tiles = None if covers is None else covers.get(key, b"")
                if (facts := (member.node, ranks, key, tiles)) not in self._gaps:
                    self._gaps[facts] = _gap(member, ranks, self._specs[key], tiles)
                gaps.append(self._gaps[facts])
        if missing:
            gaps.append(api.Gap(None, bits.members(missing), f"no agent has reported these ranks{SHARE}"))
        return gaps


def _gap(member: tree.Member, ranks: int, spec: ObjectSpec, tiles: bytes | None) -> api.Gap:
    region = cover.bounds(spec, cover.ALL if tiles is None else bits.unpack(tiles)) if spec.domain else None
    reason = member.problem if member.state == "ok" else ""
    return api.Gap(member.node, bits.members(ranks), reason or _REASONS[member.state], region)
