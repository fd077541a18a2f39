"""The steps that a node keeps for gathers. Gathers of one step share its buffers.

A rank never waits for a pin. It uses other buffers meanwhile, so a pin costs memory, and there are few of them.
A step is pinned only once those other buffers have their pages, unless the gather should end before they are needed,
or the ranks can do without them (see `single_frame`). Ranks that copy a step only now and then need no such buffers,
and asking them again would cost another copy.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.agent.answers import Later
from livesteer.agent.bulk.chunks import NodeChunks, items_in
from livesteer.agent.bulk.reserves import Reserves, lacking_bytes
from livesteer.agent.bulk.single_frame import SingleFrame
from livesteer.agent.frames import NodeFrame, NodeFrames
from livesteer.agent.meter import Meter
from livesteer.agent.slow_views import Worker
from livesteer.frames import control
from livesteer.frames.head import Ref
from livesteer.frames.reader import FrameLost, RankReader, Reads
from livesteer.model.expressions import stored_inputs
from livesteer.model.kinds import code_at
from livesteer.views.gather import LATE_STEPS, Offer
from livesteer.wire import bulk, tree

HOLDS_MAX = 64
ARRAYS_MAX, STEPS_MAX = control.RESERVES, 2  # pinned in each rank: in all, and of one field
AGE_S_MAX = 3600.0
_TICK_S = 0.5
_PIN_SLACK_S = _TICK_S + control.LASTING_PIN_S
_BRIEF = 1 / 16  # of the pinned bytes: so few are read in less than the step that wrote them all


class Hold:
    """One gather's claim on some stored fields of a frame."""

    chunks: NodeChunks

    def __init__(self, frame: NodeFrame, key: str, fields: list[str], lease_s: float) -> None:
        self.frame, self.key, self.fields = frame.apart(), key, fields
        self.refs = frame.refs(key, fields)
        self._reads = Reads()  # apart from the frame's, since its other fields will be overwritten meanwhile
        for reader, ref in self.refs:
            self._reads.add(reader, ref)
        self._lease_s = lease_s + LATE_STEPS * frame.frames[0].reader.floats[control.STEP_S]
        self._last_until = monotonic() + AGE_S_MAX
        self.until = 0.0
        self.writer: Any = None  # a StoreWriter, if the node writes the values itself
        self.ended = self.matching = False
        self.covered = False  # its buffers have had reserves, or need none
        self.renew()

    def renew(self) -> None:
        self.until = min(monotonic() + self._lease_s, self._last_until)

    def pin(self) -> None:
        self.frame.pin(self.key, self.until - monotonic() + _PIN_SLACK_S, self.fields)

    @contextlib.contextmanager
    def reading(self) -> Iterator[Reads]:
        """Every use of its buffers goes in here. If one was reused, FrameLost replaces the result or the error.

        Values must be read again if the buffers `have_moved` meanwhile. Each moves once at most.
        """
        places = Reads()
        for reader, ref in self.refs:
            places.follow(reader, ref)
        try:
            yield places
        finally:
            if self.ended or not self._reads.intact():
                raise FrameLost


class Holds:
    """Pins steps for gathers, and lets them go when their leases end. `by_gather` has the step that each reads."""

    def __init__(self, node: str, frames: NodeFrames, meter: Meter, reserves: Reserves, single: SingleFrame) -> None:
        self.by_gather: dict[str, Hold] = {}
        self._node, self._frames, self._meter = node, frames, meter
        self._reserves, self._single_frame = reserves, single
        self._timer: asyncio.TimerHandle | None = None
        self._matcher = Worker()

    def pin(self, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
        """The service behind PinView."""
        self._end(args["gather"])  # an earlier try, at a step that some other node had lost
        if args["join"]:
            frames = (hold.frame for hold in self._of(ask.key) if hold.frame.mark.serial == args["join"])
            if not (frame := next(frames, None)):
                return [Offer(None)], self._frames.ranks
        else:
            frame = self._frames.frame(ask.attempt, ask.serial)
            if not frame or frame.in_place or frame.ranks != self._frames.ranks:
                raise FrameLost
        if ask.key not in frame.specs:
            return None, frame.ranks
        hold = Hold(frame, ask.key, stored_inputs(frame.specs[ask.key], args["sources"]), args["lease_s"])
        steps = {it.frame.mark for it in self._of(ask.key) if set(hold.fields) <= set(it.fields)}
        room = not args["join"] and self._has_room(frame, ask.key, hold.fields)
        if len(self.by_gather) >= HOLDS_MAX or not (room or frame.mark in steps):
            return [Offer(None, list(steps))], frame.ranks
        hold.covered = not (args["every_step"] or any(ref.lent for _, ref in hold.refs))
        in_use = not (hold.covered or args["join"])
        if in_use and self._reserves.filling and (lacking := self._prepare(hold.refs)):
            return [Offer(None, lacking_bytes=lacking)], frame.ranks
        self.by_gather[args["gather"]] = hold
        self._keep_ticking()
        hold.pin()
        wanted = args["region"], args.get("stagger", 0), args.get("boxes", {}).get("max_level")
        if not isinstance(args["region"], dict):
            return self._offer(hold, in_use, lambda: items_in(frame.pieces(hold.key), *wanted), ask, args)
        with self._reading(hold, args["gather"]):
            pieces = frame.pieces(hold.key)
        found: Future[np.ndarray] = Future()
        spent_s: Future[float] = Future()
        hold.matching = True
        self._matcher.run(partial(self._match, hold, partial(items_in, pieces, *wanted), found, spent_s))
        raise Later(asyncio.wrap_future(spent_s), partial(self._offer, hold, in_use, found.result))

    def _match(
        self, hold: Hold, items: Callable[[], np.ndarray], found: Future[np.ndarray], spent_s: Future[float]
    ) -> None:
        """In a thread, since a polygon may take seconds."""
        began = thread_time()
        try:
            self._meter.charge_view()
            if hold.ended:
                raise FrameLost
            result = items()
            self._meter.charge_view()
            found.set_result(result)
        except BaseException as error:
            found.set_exception(error)
        spent_s.set_result(thread_time() - began)

    def _offer(
        self, hold: Hold, in_use: bool, items: Callable[[], np.ndarray], ask: tree.Ask, args: dict[str, Any]
    ) -> tuple[Any, bytes]:
        frame, hold.matching = hold.frame, False
        with self._reading(hold, args["gather"]):
            pieces = frame.pieces(hold.key)
            kind = code_at(pieces.spec.traits.chunks)
            fields = dict(zip(args["fields"], args["sources"], strict=True))
            hold.chunks = kind(pieces, fields, items(), args["chunk_bytes"], **args.get("boxes", {}))
        if in_use and (lacking := self._replace_buffers(hold)):
            self._end(args["gather"])
            return [Offer(None, lacking_bytes=lacking)], frame.ranks
        return [Offer(hold.chunks.portion(self._node, frame.ranks), [frame.mark])], frame.ranks

    def keep(self, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
        """The service behind KeepView."""
        self.renew(bulk.Keep(**args))
        return None, self._frames.ranks

    def renew(self, request: bulk.Keep) -> None:
        hold = self.by_gather.get(request.gather)
        if request.end or (hold and hold.frame.mark.serial != request.serial):
            self._end(request.gather)
        elif hold:
            hold.renew()

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._reserves.close()
        self._single_frame.end()
        for gather in list(self.by_gather):
            self._end(gather)

    @contextlib.contextmanager
    def _reading(self, hold: Hold, gather: str) -> Iterator[None]:
        """A failure ends the hold, unless a later try has already taken its place."""
        try:
            with hold.reading():
                yield
        except BaseException:
            if not hold.ended:
                self._end(gather)
            raise

    def _replace_buffers(self, hold: Hold) -> int:
        """See that the ranks can do without a new hold's buffers. Returns the bytes that must be allocated first."""
        if hold.chunks.nbytes <= _BRIEF * sum(reader.control.pages[ref.slot] for reader, ref in hold.refs):
            return 0
        spec, lacking = hold.frame.specs[hold.key], lacking_bytes(hold.refs)
        if len(self.by_gather) == 1 and self._single_frame.suits(spec, hold.fields, lacking):
            self._single_frame.begin(hold.until + _PIN_SLACK_S)
            return 0
        hold.covered = True
        return self._prepare([])

    def _prepare(self, refs: list[tuple[RankReader, Ref]]) -> int:
        """The bytes that reserves lack, if these are to be pinned as well."""
        return self._reserves.prepare([*refs, *(it for hold in self.by_gather.values() for it in hold.refs)])

    def _of(self, key: str) -> list[Hold]:
        current = set(self._frames.readers)
        return [it for it in self.by_gather.values() if it.key == key and it.frame.frames[0].reader in current]

    def _has_room(self, frame: NodeFrame, key: str, fields: list[str]) -> bool:
        arrays = {(it.key, name, it.frame.mark.serial) for it in self.by_gather.values() for name in it.fields}
        if not arrays:
            return True
        arrays |= {(key, name, frame.mark.serial) for name in fields}
        steps = max(sum(array[:2] == (key, name) for array in arrays) for name in fields)
        return len(arrays) <= ARRAYS_MAX and steps <= STEPS_MAX

    def _end(self, gather: str) -> None:
        """Unpin at once, or a run of short gathers would use up the pins that a rank honours."""
        if hold := self.by_gather.pop(gather, None):
            hold.ended = True
            hold.writer = None  # The two refer to each other, and would keep the buffers mapped.
            hold.frame.unpin(hold.key, hold.fields)

    def _keep_ticking(self) -> None:
        if self.by_gather and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick)

    def _tick(self) -> None:
        self._timer = None
        self._keep_ticking()
        for gather, hold in list(self.by_gather.items()):
            if hold.matching:
                hold.renew()
            if hold.until < monotonic():
                self._end(gather)
            else:
                hold.pin()
        self._cover(list(self.by_gather.values()))

    def _cover(self, holds: list[Hold]) -> None:
        """See to reserves for holds that began without them, unless keeping a single frame makes up for them."""
        self._reserves.keep()
        single_frame = self._single_frame.bearable and all(hold.refs == holds[0].refs for hold in holds)
        if all(hold.covered for hold in holds) or not (single_frame or self._prepare([])):
            self._single_frame.end()
            for hold in holds:
                hold.covered = True
        else:
            self._single_frame.extend(max(hold.until for hold in holds) + _PIN_SLACK_S)
