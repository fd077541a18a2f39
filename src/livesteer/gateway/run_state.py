"""What a gateway knows of the run: its objects, its nodes, its newest step, and the frames that all ranks have kept."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable
from functools import lru_cache

from livesteer.budget.allowance import Allowance
from livesteer.gateway.absences import SHARE, Absences
from livesteer.gateway.step_times import StepTimes
from livesteer.model.catalogue import FORMER_MAX, query_key
from livesteer.model.cluster import Cluster
from livesteer.model.definitions import with_definitions
from livesteer.model.entries import DEFINE, Command
from livesteer.model.errors import BadRequest, Overloaded, Resumed, SteeringError, Unavailable
from livesteer.model.grid import grid_of
from livesteer.model.monitors import Monitors
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import View, load_view
from livesteer.tree.children import Children, Holding, total_areas
from livesteer.wire import api, codec, tree

THE_RUN = ObjectSpec("", "parameters")  # It stands for an object, in a question about the run itself.

_decode_spec = codec.decoder(ObjectSpec).decode
_SETTLING_SILENCES = 30
_LISTENING_SILENCES = 6
_GRACE_SILENCES = 3
_VIEWS_KEPT = 1024
_UNSEEN_S = 10.0


@lru_cache(4 * FORMER_MAX)
def _with_key(data: bytes) -> tuple[ObjectSpec, str]:
    return (spec := _decode_spec(data)), query_key(spec)


class RunState:
    """The one account of the run in a gateway. The stations' reports update it, and the other parts read it."""

    def __init__(self, children: Children, cluster: Cluster) -> None:
        self.attempt = 0
        self.has_stations = bool(cluster.stations)
        self.newest_attempt = 0  # This is the newest attempt that the log knows.
        self._expected = 0, math.inf  # This attempt has begun through this gateway, and its ranks are due by this time.
        self.everyone = self.heard = 0  # Both are sets of ranks.
        self.vitals = tree.Vitals()
        self.specs: dict[str, ObjectSpec] = {}  # They are listed by their objects' names.
        self.keys: dict[str, str] = {}  # Each object's name maps to its query key.
        self.disputed: set[str] = set()
        self.maps_refusal = lambda: ""  # why final maps wait that the store has refused, if any do
        self.budget = lambda: cluster.budget  # as it has been set. The ranks take a new one up a few steps later.
        self.timed_views: dict[bytes, float] = {}  # A rank takes so long for each view that is about to be recorded.
        self.monitors = Monitors()  # This is the ranks' list, as of `applied`. It is replaced at each change.
        # It gives the commands about monitors that are logged after an index, or are on their way to the log.
        self.monitors_after: Callable[[int], list[tuple[int, Command]]] = lambda index: []
        self.undefinings = 0  # Counts the times that a definition has gone, so that its name may mean something else.
        self._defined: frozenset[int] = frozenset()  # The definitions in force have these indices.
        self._monitors_listed = b""
        self.find_view = lru_cache(_VIEWS_KEPT)(self._find_view)
        self._children = children
        self._cluster = cluster
        self._clock = asyncio.get_running_loop().time
        self.shrunk_at = self._started_at = self._clock()
        # By this time every station had been heard.
        self._linked_at = math.inf if cluster.stations else self._started_at
        self._objects: dict[bytes, ObjectSpec] = {}
        self._listed: tuple[object, ...] = ((), (), self._defined)
        self._deleted: dict[str, ObjectSpec] = {}  # They are listed by name.
        self._ways: dict[object, int] = {}
        self._members: list[tree.Member] | None = None
        self._absences: Absences | None = None
        self._forget_steps()

    def _forget_steps(self) -> None:
        self.mark: tree.Mark | None = None  # This is the newest frame.
        self.lacking: set[str] = set()  # It has left these fields out, on some rank that can be heard.
        self._read_at: dict[str, float] = {}  # The nodes were last told then that each of these fields is being read.
        self.lasting: tree.Mark | None = None  # This is the newest that the solver's writes don't spoil.
        self.safe: tree.Mark | None = None  # This is the newest of those that no rank will drop if the run hangs.
        self.step = -1
        self.time = 0.0
        self.times = StepTimes()
        self.applied = 0
        self.step_time = 0.0  # A step has lately taken so much model time.
        self.allowance = Allowance()
        self.overlapping: set[str] = set()  # The meshes with these keys had patches with more area than the domain.
        self._weighed_step = -1  # The last at which every node reported its meshes' areas.
        self._overlap_reports: dict[str, str] = {}  # By key. They last for the attempt, as the replies in doubt do.
        self.published = False
        self.regular = False  # True if frames are fresh, so that the agents answer.
        self._stalls: set[str] = set()
        self.stands_at = tree.NO_STEP  # For the status: every node that is heard has stalled, there or beyond.
        self.stalled_s = 0.0  # Some node has stalled for at least so long, by its own clock.
        # The run is stuck if no step finishes, and dead if a rank has died, so none will.
        self.stuck = self.dead = False
        self.stuck_at = -math.inf  # when it last was
        self.stepped_at = self.lasting_at = self._clock()

    @property
    def members(self) -> list[tree.Member]:
        if self._members is None:
            self._members = self._children.members()
        return self._members

    @property
    def absences(self) -> Absences:
        if not self._absences or self._absences.members is not self.members:
            self._absences = Absences(self.members)
        return self._absences

    @property
    def is_current(self) -> bool:
        """Whether it knows a step of the newest attempt. Nodes that a resume has left out still speak of an earlier."""
        return self.published and self.attempt >= self.newest_attempt

    @property
    def is_whole(self) -> bool:
        return self.is_current and self.heard == self.everyone

    @property
    def applied_anywhere(self) -> int:
        """All ranks apply alike, so this goes on while a station is silent."""
        return max([child.vitals.applied for child in self._children.current], default=0)

    @property
    def held_up_idly(self) -> bool:
        """Whether no step finishes, and no rank is computing either."""
        return self.stuck and (self.dead or not {"answering", "commanded", "working"} & self._stalls)

    @property
    def gap_s(self) -> float:
        """The time from one boundary at which the ranks answer to the next."""
        return self.allowance.answer_steps * self.vitals.step_s

    @property
    def live_gateways(self) -> int:
        """Those that some station has a link to. All count until a station has said."""
        if (count := len(self._cluster.gateways)) == 1:
            return count
        heard = [lags_s for it in self._children.current if not it.silent and (lags_s := it.stamper.cell.gateways_s)]
        return len({at for lags_s in heard for at, lag_s in enumerate(lags_s) if lag_s is not None}) or count

    @property
    def is_idle(self) -> bool:
        """Whether no rank is computing, so that there is no step to slow down."""
        return self.dead or self.vitals.ended or self.vitals.paused or self.held_up_idly

    @property
    def paused(self) -> bool:
        return self.vitals.paused and not self.stuck

    @property
    def may_pause(self) -> bool:
        return self._cluster.allow_pause

    @property
    def held_up_by_itself(self) -> bool:
        """Whether no step finishes, and no command is the cause."""
        return self.stuck and "commanded" not in self._stalls

    @property
    def answering(self) -> bool:
        """Whether it is queries that hold the ranks up."""
        return self.stuck and "answering" in self._stalls

    @property
    def at_work(self) -> bool:
        """Of a run that is stuck: whether some rank that can be heard is merely in a long step."""
        return not self._stalls.isdisjoint(("working", "answering", "commanded"))

    @property
    def settled(self) -> bool:
        """Whether every node that is there has had the time to report to this gateway."""
        now = self._clock()
        silence_s = self._cluster.silence_s
        due_at = min(self._linked_at + 2 * silence_s, self._started_at + _SETTLING_SILENCES * silence_s)
        return self.is_whole or now > due_at

    @property
    def has_no_ranks(self) -> bool:
        """Whether the past is to be read from the store. After the job, there may be no station to say so."""
        has_listened = self.settled or self._clock() > self._started_at + _LISTENING_SILENCES * self._cluster.silence_s
        return self.dead or self.vitals.ended or (has_listened and not self.heard)

    @property
    def reached(self) -> int:
        """The latest step of which anything has been heard. News of an object can come before that of its step."""
        return max(self.step, self._children.catalogue.step)

    def step_to_follow(self, seen: api.Seen) -> int:
        """The step after which a new command applies. That is never before what its sender has seen.

        To wait for a step that the run has not reached would hold up everybody's commands, so this refuses instead.
        """
        if seen.attempt < self.attempt and seen.step > self.reached:
            raise Resumed(
                f"the run has been resumed, and is at step {self.reached} of attempt {self.attempt}. This client last "
                f"saw step {seen.step} of attempt {seen.attempt}, so its command is refused; look at the run again, "
                "and send the command if it is still wanted"
            )
        if seen.step > self.reached:
            raise BadRequest(
                f"seen gives step {seen.step} of attempt {seen.attempt}, but the run is only at step {self.reached} of "
                f"attempt {self.attempt}; take seen from a reply of this run, and send the command under a new name"
            )
        return self.reached

    @property
    def cut_off(self) -> bool:
        """Another gateway may do better, so clients should hear at once."""
        return not self.heard and self.published and len(self._cluster.gateways) > 1

    def given_up(self, now: float) -> bool:
        """Whether ranks that are out of reach have had the time to come back by another way."""
        return now > self.shrunk_at + _GRACE_SILENCES * self._cluster.silence_s or self.cut_off

    def ends_with(self, mark: tree.Mark) -> bool:
        return self.vitals.ended and mark.serial >= self.vitals.proved

    @property
    def ended_unkept(self) -> bool:
        """Whether the run has ended, and its last frame is from before its last step or command, or may be gone."""
        mark = self.mark
        kept = self.lasting
        if not (self.is_current and mark and self.ends_with(mark)):
            return False
        return not kept or kept.step < self.step or kept.index < self.applied

    def stops_at(self, mark: tree.Mark | None) -> bool:
        """Whether no later frame is to be expected, so that `last_kept` accepts this one."""
        return self.stuck or (mark is not None and self.ends_with(self.mark or mark))

    def spec(self, name: str) -> ObjectSpec:
        if name not in self.specs and not self.published:  # To say that there is no such object would be final.
            raise Unavailable("this gateway has not heard of the run's objects yet")
        if name in self.disputed:
            raise BadRequest(f"ranks have declared {name!r} differently; they must all declare it alike")
        if name not in self.specs:
            raise BadRequest(f"there is no object {name[:100]!r}; the run has {', '.join(self.specs) or 'none'}")
        return self.specs[name]

    def former_specs(self, name: str) -> list[tuple[ObjectSpec, str]]:
        """How that object was declared earlier in this attempt, each with its query key."""
        found = map(_with_key, self._children.catalogue.held.former)
        return [(spec, key) for spec, key in found if spec.name == name and key != self.keys.get(name)]

    def expected_monitors(self) -> Monitors:
        """As a command that is logged now will find them, unless another gateway's comes first."""
        return self.monitors.then(self.monitors_after(self.applied))

    def _find_view(self, name: str, view: str, path: str | None) -> tuple[ObjectSpec, str, str, View]:
        """An object's declaration and query key, and a view's path and instance. Give `path` if it isn't declared."""
        if path and not name:
            return THE_RUN, "", path, load_view(path)
        in_doubt = name in self._deleted and name not in self.specs  # Only the ranks can say that none has the object.
        spec = self._deleted[name] if in_doubt else self.spec(name)
        if not path and view not in spec.views:
            raise BadRequest(f"{spec.name} has no view {view[:100]!r}; it has {', '.join(spec.views)}")
        path = path or spec.views[view].path
        return spec, query_key(spec) if in_doubt else self.keys[name], path, load_view(path)

    def counts(self) -> tuple[dict[str, int], int | None]:
        """The pieces of each object in the newest frame that all ranks have reported, and its step."""
        children = self._children.current
        for serial in sorted({serial for child in children for serial in child.holdings}, reverse=True):
            holdings = [child.holdings[serial] for child in children if serial in child.holdings]
            if sum([it.ranks for it in holdings]) == self.everyone:  # A sum matches only if each rank is counted once.
                counts = {
                    name: sum([it.counts.get(key, 0) for it in holdings]) if self.specs[name].domain else 1
                    for name, key in self.keys.items()
                    if any([key in it.counts for it in holdings])
                }
                return counts, holdings[0].mark.step
        return {}, None

    def want_frame(self, too_late_for: int = 0, each_step: bool = False) -> None:
        """Queries keep coming `too_late_for` the frames of those ranks."""
        for child in self._children.current:
            child.link.send(tree.Keep(bool(child.heard & too_late_for), each_step))

    def note_read(self, fields: list[str], now: float) -> None:
        """Have fresh frames keep them. Nodes are told a few times in a lease, and again if one has missed it."""
        read_at = self._read_at
        for field in fields:
            is_missed = self.regular and field in self.lacking
            if now > read_at.get(field, -math.inf) + (1 + self.vitals.step_s if is_missed else tree.WATCHED_S / 4):
                self._read_at = {it: at for it, at in read_at.items() if at > now - tree.WATCHED_S}
                self._read_at |= dict.fromkeys(fields, now)
                for child in self._children.current:
                    child.link.send(tree.Read(fields))
                return

    def take_rosters(self) -> int:
        """Returns the ranks that have come within reach by a new way. A station's mere silence has lost nothing."""
        children = self._children
        if all(f"station{number}" in children.by_name for number in range(len(self._cluster.stations))):
            self._linked_at = min(self._linked_at, self._clock())
        if children.attempt != self.attempt:
            self.attempt = children.attempt
            self.everyone = (1 << children.size) - 1
            self.shrunk_at = self._clock()
            self._forget_steps()
        ways: dict[object, int] = {child: child.ranks_ok for child in children.current}
        heard = renewed = 0
        for child in children.current:
            heard |= child.heard
            renewed |= child.ranks_ok & ~self._ways.get(child, 0)
        if self.heard & ~heard:
            self.shrunk_at = self._clock()
        self.heard = heard
        self._ways = ways
        self._members = None
        members = [it for child in children.current if not child.silent for it in child.roster.members]
        stalls = {it.stall for it in members if it.state == "ok"}
        self.stands_at = min([it.stands_at for it in members if it.state == "ok"], default=tree.NO_STEP)
        self.stalled_s = 60.0 * max([it.stalled_minutes for it in members if it.state == "ok"], default=0)
        self._stalls = stalls
        self.dead = "dead" in stalls
        catalogue = children.catalogue  # A rank out of reach may have declared a deleted object again.
        if (listed := catalogue.held.orders) != self._monitors_listed:
            self._monitors_listed = listed
            self.monitors = codec.decoder(Monitors).decode(listed) if listed else Monitors()
            before, self._defined = self._defined, frozenset([it.index for it in self.monitors.of(DEFINE)])
            self.undefinings += not before <= self._defined
        self._take_objects(catalogue.objects + (catalogue.deleted if heard != self.everyone else ()), catalogue.deleted)
        self.take_reports()
        return renewed

    def take_reports(self) -> None:
        """A frame is safe once the summaries account for every rank, or once any ballot has proved it.

        That proof comes a step later. So while frames are fresh, one that all ranks within reach have will do.
        """
        children = self._children.current
        now = self._clock()
        vitals = self.vitals = self._children.vitals()
        newest = max([child.newest for child in children], default=0)
        for serial in range(newest, max(self.mark.serial if self.mark else 0, newest - 4), -1):
            ranks = 0
            mark = None
            lasts = True
            for child in children:
                if (holding := child.holdings.get(serial)) and tree.is_one_step(holding.mark, mark or holding.mark):
                    ranks = ranks | holding.ranks
                    mark = holding.mark
                    lasts = lasts and holding.lasting
            is_enough = self.regular and self.heard and not self.heard & ~ranks
            if mark and (ranks == self.everyone or serial <= vitals.proved or is_enough):
                holdings = [it.holdings[serial] for it in children if serial in it.holdings]
                self.mark, self.lacking = mark, set().union(*[it.lacking for it in holdings])
                if ranks == self.everyone:
                    self._weigh_meshes([it for it in holdings if tree.is_one_step(it.mark, mark)], mark.step)
                    if lasts:
                        self._take_lasting(mark, now)
                break
        if (safe := vitals.safe) and (not self.safe or safe.serial > self.safe.serial):
            if not self.mark or safe.serial > self.mark.serial:
                self.mark, self.lacking = safe, set()
            self.safe = safe = self.mark if safe.serial == self.mark.serial else safe
            self._take_lasting(safe, now)
        mark = self.mark
        if vitals.allowance.period:  # A station that has just come within reach has not said yet.
            self.regular = mark is not None and 0 < vitals.regular_from <= mark.serial
        self.applied = max(self.applied, vitals.applied, mark.index if mark else 0)
        declared = vitals.allowance.period > 1 and self._children.catalogue.revision
        self.published = bool(self.published or mark or declared)
        self._take_step(vitals.step, vitals.time, vitals.allowance, now)

    def take_boundary(self, mark: tree.Mark, allowance: Allowance) -> bool:
        """Answers from the ranks show how the run stands too. True if they are of a step that is news."""
        news = mark.step > self.step or allowance.period > self.allowance.period
        self._take_step(mark.step, mark.time, allowance, self._clock())
        return news

    def watch(self, now: float) -> None:
        if self.vitals.paused and not any(self._stalls):
            self.stepped_at = now
        self.stuck = self.dead or (any(self._stalls) and now - self.stepped_at > tree.stall_s(self.vitals.step_s))
        if self.stuck:
            self.stuck_at = now

    def holding_up(self) -> list[str]:
        """The likeliest culprits: ranks known to be stopped, then nodes out of touch, then ranks not yet at the ballot.

        A node whose station is out of touch may be perfectly well.
        """
        listed = [it for child in self._children.listing if not child.silent for it in child.roster.members]
        listed = listed if self.has_stations else self.members
        well = {it.node for it in listed if it.state == "ok"}
        suspects = (
            {it.node for it in listed if it.state == "ok" and it.stall in ("stopped", "dead")},
            {it.node for it in listed} - well,
            {it.node for it in listed if it.state == "ok" and it.stall in ("answering", "commanded", "working")},
        )
        return sorted(next(filter(None, suspects), ()))

    def expect_ranks(self, attempt: int) -> None:
        self._expected = attempt, self._clock() + _UNSEEN_S

    def problems(self) -> list[str]:
        problems = dict.fromkeys(f"{it.node}: {it.problem}" for it in self.members if it.problem)
        attempt, due_at = self._expected
        is_unseen = self.attempt < attempt == max(self.newest_attempt, 1) and self._clock() > due_at
        unseen = [f"attempt {attempt} has begun, but no agent has found any of its ranks{SHARE}"]
        return [*unseen * is_unseen, *problems, *self._overlap_reports.values()][:8]

    def why_unanswered(self, asked_at: float, deadline: float, by_ranks: bool) -> SteeringError:
        """For a query that was let in, and has had no node's answer."""
        steps, step_s, gap_s = self.allowance.answer_steps, self.vitals.step_s, self.gap_s
        is_stepping = self.is_current and not self.vitals.ended and self.stuck_at < asked_at - gap_s
        # With more time than this, the query has met something worse than rests. With less, a step is too long for it.
        longest_s = gap_s + (self.allowance.lag_steps + 1) * step_s
        if by_ranks and is_stepping and steps > 1 and step_s < deadline - asked_at < longest_s:
            pace = f"every {steps} steps, or once in {gap_s:.2g} s"
            return Overloaded(f"the budget lets the ranks answer only at {pace}; wait longer", gap_s / 2)
        return Unavailable(self.why_no_step())

    def why_no_step(self) -> str:
        """For a query that has waited in vain."""
        if not self.is_current:
            text = "the simulation has not published a step yet, or this gateway can't reach it"
        elif self.ended_unkept:
            text = f"the run has ended at step {self.step} without keeping it, which takes apply(last=True) and publish"
            if self.lasting:
                text += f"; ask with last_kept to see step {self.lasting.step}, the last that was kept"
        elif self.stuck:
            nodes = ", ".join(self.holding_up()[:8]) or "an unknown node"
            text = f"a rank on {nodes} has died" if self.dead else f"the run is held up by {nodes}"
            text += f" after step {self.step}"
            if self.lasting:
                text += f"; ask with last_kept to see step {self.lasting.step}, the last that was kept"
        else:
            text = (
                f"the newest step here is {self.step}, with {self.applied} commands; a later one did not come in time"
            )
        return "; ".join([text, *self.problems()[:1]])

    def gaps(self, missing: int, spec: ObjectSpec, serial: int) -> list[api.Gap]:
        """Where a node's pieces may have moved since it was last heard, its region is the whole domain."""
        vitals = self.vitals
        is_proved = not vitals.ended and serial <= vitals.proved
        return self.absences.gaps(missing, spec, serial, vitals.revised if is_proved else math.inf)

    def _weigh_meshes(self, holdings: list[Holding], step: int) -> None:
        """While a node is silent, replies are proved by area alone. Its return shows whether that was sound."""
        areas = total_areas(holdings)
        self.overlapping = {
            key for name, key in self.keys.items() if (area := areas.get(key)) and area > grid_of(self.specs[name]).area
        }
        for name, key in self.keys.items() if self.overlapping else ():
            if key in self.overlapping and key not in self._overlap_reports:
                self._overlap_reports[key] = (
                    f"patches of {name} overlap at step {step}. Its replies for steps {self._weighed_step + 1} to "
                    f"{step} may have left out a second copy of some cells; give each cell one owner"
                )
        self._weighed_step = step

    def _take_lasting(self, mark: tree.Mark, now: float) -> None:
        if not self.lasting or mark.serial > self.lasting.serial:
            self.lasting_at = now if self.lasting or mark.step >= self.vitals.step else -math.inf
            self.lasting = mark

    def _take_step(self, step: int, time: float, allowance: Allowance, now: float) -> None:
        if allowance.period > self.allowance.period:
            self.allowance = allowance
        if self.mark and self.mark.step > step:
            step, time = self.mark.step, self.mark.time
        if step > self.step:
            self.step_time = (time - self.time) / (step - self.step) if self.step >= 0 else 0.0
            self.step = step
            self.time = time
            self.times.add(step, time)
            self.stepped_at = now
        self.watch(now)

    def _take_objects(self, objects: tuple[bytes, ...], deleted: tuple[bytes, ...]) -> None:
        if (objects, deleted, self._defined) == self._listed:
            return
        self._listed = objects, deleted, self._defined
        self._deleted = {it.name: it for it in map(_decode_spec, deleted)}
        self._objects = {data: self._objects.get(data) or _decode_spec(data) for data in objects}
        self.specs = {}
        self.keys = {}
        self.disputed = set()
        self.find_view.cache_clear()
        for spec in sorted(self._objects.values(), key=lambda spec: spec.incarnation):
            before = self.specs.get(spec.name)
            key = query_key(spec)
            if before and before.incarnation == spec.incarnation:
                if key != self.keys[spec.name]:
                    self.disputed.add(spec.name)
                # Views and commands can be added during a run, and nodes report that at different moments.
                spec = max(before, spec, key=lambda it: len(it.views) + len(it.commands))
            self.specs[spec.name] = spec
            self.keys[spec.name] = key
        if definitions := self.monitors.of(DEFINE):
            self.specs = {name: with_definitions(spec, definitions) for name, spec in self.specs.items()}
