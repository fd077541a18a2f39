"""Monitors: logged commands that stay in force under a name. They are definitions, tracks, records and alarms.

Every rank holds an equal registry, and changes it only by applying the log, or from what all ranks know alike. So a
monitor begins and ends at one step everywhere, with no vote, and needs no steering process to go on. Checkpoints keep
the registry, and gateways learn it with the list of objects. A monitor goes by its object's name, so it outlives a
deletion.
"""

from __future__ import annotations

from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from livesteer.model.entries import ALARM, DEFINE, FORGET, RECORD, TRACK, Command

OWNER = "owner"  # The token in connection.json belongs to this user, who may end anybody's monitor or schedule.
NAME_CHARS_MAX = 100
LIVE_MAX = {DEFINE: 256, TRACK: 32, RECORD: 2048, ALARM: 256}
LIVE_BYTES_MAX = 4 << 20  # of all their commands
ENDED_MAX = 64
_ORIGINS_MAX = 1024
_OWNED_FORMAT = 6  # Before it, anybody could forget any monitor.
NOUNS = {DEFINE: "definition", TRACK: "track", RECORD: "record", ALARM: "alarm"}


class Monitor(Struct, frozen=True, omit_defaults=True):
    """The command's `args` give the monitor's `name` and its `object`. Its `cost_us` is for each step, in the mean."""

    index: int  # of its entry, which tells it from others that have had its name
    command: Command
    step: int = -1  # the first that counts
    born: int = 0  # what `Monitors.published` is while that step is published
    size: int = 0  # of its command, in bytes
    ended_step: int | None = None  # the first that no longer counts
    state: dict[str, Any] = {}  # what an alarm saw, once it has fired
    stopped_step: int | None = None  # the first that it lacks, if the ranks have found it too expensive for the budget

    @property
    def name(self) -> str:
        return str(self.command.args["name"])

    @property
    def kind(self) -> str:
        return self.command.name

    @property
    def object(self) -> str:
        return str(self.command.args["object"])

    @property
    def args(self) -> dict[str, Any]:
        return self.command.args

    @property
    def is_served(self) -> bool:
        """False for an alarm that has fired, and for whatever has been stopped. Those cost nothing."""
        return not self.state and self.stopped_step is None

    @property
    def closed_step(self) -> int | None:
        """The first for which it can never have a value."""
        return self.ended_step if self.stopped_step is None else self.stopped_step

    @property
    def problem(self) -> str:
        if self.stopped_step is None:
            return ""
        return (
            f"it was stopped at step {self.stopped_step}, since it cost more than the budget had left; forget it, and "
            "create it anew once you have raised the budget or made it cheaper"
        )

    def not_for(self, user: str) -> str:
        """Why this user may not forget it, or nothing."""
        return not_for(user, f"the {NOUNS[self.kind]} {self.name!r}", self.command.user)

    def __repr__(self) -> str:
        steps = f"since step {self.step}" + f", stopped at {self.stopped_step}" * (self.stopped_step is not None)
        return f"<{NOUNS[self.kind]} {self.name!r} of {self.object}, by {self.command.user} {steps}>"


class Monitors(Struct, omit_defaults=True):
    live: dict[str, Monitor] = {}  # by name, in the order of the log
    ended: dict[
        str, Monitor
    ] = {}  # the last that were forgotten, by name or, if that is taken again, by a text that is none
    published: int = 0  # counts the steps that were published while ranks had any to serve, over all attempts
    revision: int = 0  # counts the changes
    # The firings that have run ahead of their entries, whose turns are still to come. Each has its alarm's index, since
    # a restored log may give its own to another.
    ahead: dict[int, int] = {}
    # As the log's `origins`, of the attempts that led to this one. A log from an older backup lacks them.
    origins: tuple[tuple[int, int, int], ...] = ()

    def of(self, kind: str) -> list[Monitor]:
        return [it for it in self.live.values() if it.command.name == kind]

    @property
    def cost_us(self) -> int:
        return sum([it.command.cost_us for it in self.live.values() if it.is_served])

    def begin_attempt(self, attempt: int, parent: int, step: int) -> None:
        self.origins = (*self.origins, (attempt, parent, step))[-_ORIGINS_MAX:]

    def fire(self, index: int, firing: Command) -> bool:
        """End the alarm that has caused this group. False if the group is not to run, since that has ended already."""
        outlives = "outlives" in firing.args  # its `forget`
        for listed in (self.live, self.ended) if outlives else (self.live,):
            for key, alarm in [it for it in listed.items() if it[1].index == firing.args["order"]]:
                if not alarm.state:
                    self.revision += 1
                    listed[key] = replace(alarm, state=firing.args | {"index": index})
                return not alarm.state
        return outlives

    def then(self, coming: list[tuple[int, Command]]) -> Monitors:
        """As they will be once the ranks have come to these commands, each with its index. It changes nothing."""
        expected = replace(self, live=dict(self.live), ended=dict(self.ended)) if coming else self
        for index, command in coming:
            if not expected._clash(command):
                expected.apply(index, command, -1)
        return expected

    def objection(self, command: Command) -> str:
        """Why a monitor can't be added or forgotten, or nothing."""
        kind = command.name
        if (clash := self._clash(command)) or kind == FORGET:
            return clash
        if len(self.of(kind)) >= LIVE_MAX[kind]:
            return f"a run may have {LIVE_MAX[kind]} {NOUNS[kind]}s at a time; forget one first"
        if _size(command) + sum([it.size for it in self.live.values()]) > LIVE_BYTES_MAX:
            return f"definitions, tracks, records and alarms may take {LIVE_BYTES_MAX >> 20} MiB in all to describe"
        return ""

    def _clash(self, command: Command) -> str:
        other = self.live.get(name := command.args["name"])
        if not other:
            return f"there is no definition, track, record or alarm named {name!r}" if command.name == FORGET else ""
        if command.name != FORGET:
            return f"the name {name!r} is taken by the {NOUNS[other.kind]} of {other.command.user}; forget that first"
        return "" if command.format < _OWNED_FORMAT else other.not_for(command.user)

    def apply(self, index: int, command: Command, step: int) -> None:
        """It never fails, so that an entry can be repeated after another has been skipped."""
        self.revision += 1
        name = command.args["name"]
        old = self.live.pop(name, None)
        if command.name != FORGET:
            if name in self.ended:  # The gateways may have yet to copy it.
                self.ended = {f"\n{it.index}" if key == name else key: it for key, it in self.ended.items()}
            self.live[name] = Monitor(index, command, step, self.published, _size(command))
        elif old:
            self.ended[name] = replace(old, ended_step=step)
            if len(self.ended) > ENDED_MAX:
                del self.ended[next(iter(self.ended))]

    def let_go(self, names: list[str]) -> None:
        """Of forgotten monitors for which the ranks keep nothing any more. Call it alike on all ranks."""
        for name in names:
            self.revision += 1
            del self.ended[name]

    def stop(self, name: str, step: int) -> None:
        """It stays listed until it is forgotten. This is not logged, so a resume from before here undoes it."""
        self.revision += 1
        self.live[name] = replace(self.live[name], stopped_step=step)


def not_for(user: str, what: str, its_user: str) -> str:
    """Why this user may not end a monitor, a schedule or a forcing, or nothing."""
    if user in (its_user, OWNER):
        return ""
    return f"{what} belongs to {its_user}, and only that user or the user {OWNER!r} may end it"


def for_the_log(saved: bytes) -> bytes:
    """The part of a checkpoint's registry that is checked against the log: the alarms whose firings have run ahead."""
    monitors = msgpack.decode(saved, type=Monitors) if saved else Monitors()
    alarms = [
        it for it in (*monitors.live.values(), *monitors.ended.values()) if it.state.get("index") in monitors.ahead
    ]
    live = {str(it.index): replace(it, command=replace(it.command, args={})) for it in alarms}
    return saved and msgpack.encode(Monitors(live, ahead=monitors.ahead))


def _size(command: Command) -> int:
    return len(msgpack.encode(command, enc_hook=lambda array: array.tobytes()))
