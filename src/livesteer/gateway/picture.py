"""What a gateway knows of the run: its objects, its nodes, and the newest step that all ranks have published."""

from __future__ import annotations

import asyncio
import math

from livesteer.model import bits, cover
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec
from livesteer.tree.children import Children
from livesteer.wire import api, codec, tree

_decode_spec = codec.decoder(ObjectSpec).decode
_SETTLING_SILENCES, _GRACE_SILENCES = 30, 3
_TOUCH_S = 0.05
_REASONS = {
    "ok": "it did not answer in time, or could not keep the step",
    "silent": "it has fallen silent",
    "lost": "its link to the steering network is down",
}


class Picture:
    def __init__(self, children: Children, cluster: Cluster) -> None:
        self.attempt = 0
        self.everyone = self.heard = 0  # sets of ranks
        self.mark: tree.Mark | None = None
        self.newest = 0  # the serial of the newest frame on any node
        self.vitals = tree.Vitals()
        self.specs: dict[str, ObjectSpec] = {}  # by name
        self.disputed: set[str] = set()
        self.epoch = 0  # grows when ranks come within reach by a new way
        self._children, self._cluster = children, cluster
        self._clock = asyncio.get_running_loop().time
        self.shrunk_at = self.advanced_at = self._started_at = self._clock()
        self._linked_at = math.inf  # when every station had been heard
        self._objects: dict[bytes, ObjectSpec] = {}
        self._ways: dict[object, int] = {}
        self._members: list[tree.Member] | None = None

    @property
    def members(self) -> list[tree.Member]:
        if self._members is None:
            self._members = self._children.members()
        return self._members

    @property
    def is_whole(self) -> bool:
        return self.mark is not None and self.heard == self.everyone

    @property
    def stalled(self) -> bool:
        """Whether a node says that the step is stuck. What a lost one last said may be long out of date."""
        return any(member.stall for member in self.members if member.state == "ok")

    @property
    def dead(self) -> bool:
        """Whether a rank is known to have died, so that this attempt will apply nothing more."""
        return any(member.stall == "dead" for member in self.members if member.state == "ok")

    @property
    def settled(self) -> bool:
        """Whether every node that is there has had the time to report to this gateway."""
        now, silence_s = self._clock(), self._cluster.silence_s
        due_at = min(self._linked_at + 2 * silence_s, self._started_at + _SETTLING_SILENCES * silence_s)
        return self.is_whole or now > due_at

    @property
    def cut_off(self) -> bool:
        """Another gateway may do better, so clients should hear at once."""
        return not self.heard and self.mark is not None and len(self._cluster.gateways) > 1

    @property
    def in_touch(self) -> bool:
        """False once a later step is due and no station has just been heard, for the mark may then be an old one."""
        since = self._clock() - _TOUCH_S
        due = self.advanced_at + self.vitals.step_s < since
        return not due or any(child.link.heard_at > since for child in self._children.current)

    def given_up(self, now: float) -> bool:
        """Whether ranks that are out of reach have had the time to come back by another way."""
        return now > self.shrunk_at + _GRACE_SILENCES * self._cluster.silence_s or self.cut_off

    def ends_with(self, mark: tree.Mark) -> bool:
        return self.vitals.ended and mark.serial >= self.vitals.proved

    def spec(self, name: str) -> ObjectSpec:
        if name in self.disputed:
            raise BadRequest(f"ranks have declared {name!r} differently; they must all declare it alike")
        if name not in self.specs:
            raise BadRequest(f"there is no object {name[:100]!r}; the run has {', '.join(self.specs) or 'none'}")
        return self.specs[name]

    def counts(self) -> dict[str, int]:
        serial = self.mark.serial if self.mark else 0
        holdings = [child.holdings[serial] for child in self._children.current if serial in child.holdings]
        return {
            name: sum(it.counts.get(spec.key, 0) for it in holdings) if spec.domain else 1
            for name, spec in self.specs.items()
        }

    def take_rosters(self) -> None:
        children = self._children
        if len(children.by_name) == len(self._cluster.stations):
            self._linked_at = min(self._linked_at, self._clock())
        if children.attempt != self.attempt:
            self.attempt, self.mark, self.everyone = children.attempt, None, (1 << children.size) - 1
            self.shrunk_at = self._clock()
        ways: dict[object, int] = {child: child.heard for child in children.current}
        heard = 0
        for child, ranks in ways.items():
            heard |= ranks
            self.epoch += bool(ranks & ~self._ways.get(child, 0))
        if self.heard & ~heard:
            self.shrunk_at = self._clock()
        self.heard, self._ways, self._members = heard, ways, None
        if objects := children.objects():
            self._take_objects(objects)
        self.take_reports()

    def take_reports(self) -> None:
        """A step is safe once the summaries account for every rank, or once any ballot has proved it."""
        children = self._children.current
        self.vitals = self._children.vitals()
        newest = self.newest = max([child.newest for child in children], default=0)
        for serial in range(newest, max(self.mark.serial if self.mark else 0, newest - 4), -1):
            ranks, mark = 0, None
            for child in children:
                if holding := child.holdings.get(serial):
                    ranks, mark = ranks | holding.ranks, holding.mark
            if mark and (ranks == self.everyone or serial <= self.vitals.proved):
                self.mark, self.advanced_at = mark, self._clock()
                return

    def gaps(self, answered: int, spec: ObjectSpec, serial: int) -> list[api.Gap]:
        missing, gaps = self.everyone & ~answered, []
        for member in self.members:
            if ranks := bits.unpack(member.ranks) & missing:
                missing &= ~ranks
                # With no proof of a node's last frame, replies come from the one before.
                covers = member.covers.get(serial) or member.covers.get(member.serial, {})
                region = cover.bounds(spec, bits.unpack(covers.get(spec.key, b""))) if spec.domain else None
                gaps.append(api.Gap(member.node, bits.members(ranks), _REASONS[member.state], region))
        if missing:
            gaps.append(api.Gap(None, bits.members(missing), "no agent has reported these ranks"))
        return gaps

    def _take_objects(self, objects: list[bytes]) -> None:
        if objects == list(self._objects):
            return
        self._objects = {data: self._objects.get(data) or _decode_spec(data) for data in objects}
        self.specs, self.disputed = {}, set()
        for spec in sorted(self._objects.values(), key=lambda spec: spec.incarnation):
            before = self.specs.get(spec.name)
            if before and before.incarnation == spec.incarnation and _shape(before) != _shape(spec):
                self.disputed.add(spec.name)
            elif before and before.incarnation == spec.incarnation:
                spec = max(before, spec, key=lambda it: len(it.views) + len(it.commands))
            self.specs[spec.name] = spec


def _shape(spec: ObjectSpec) -> tuple[object, ...]:
    """Views and commands can be added during a run, and nodes report that at different moments."""
    return (
        spec.kind,
        spec.domain,
        spec.cells,
        spec.levels,
        spec.ratio,
        spec.ghosts,
        spec.nested,
        spec.fields,
        spec.params,
    )
