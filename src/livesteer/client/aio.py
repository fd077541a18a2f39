"""The asyncio client: a run and its objects. The blocking client is a thin cover over this one."""

from __future__ import annotations

import asyncio
import os
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable, Mapping
from contextlib import suppress
from functools import partial
from hashlib import blake2b
from pathlib import Path
from random import Random, SystemRandom
from typing import TYPE_CHECKING, Any, Unpack

import numpy as np

from livesteer.client import arguments, compound, forcing, past, tracks
from livesteer.client.abandoned import Abandoned, accumulates
from livesteer.client.declared import Declared, no_such_object, unless_declared
from livesteer.client.follow import Follower
from livesteer.client.options import CommandOptions, heed, taken_from
from livesteer.client.pipeline import PendingCommand
from livesteer.client.places import Target, file_of, locate
from livesteer.client.reply import PACKING, Reply, whole
from livesteer.client.session import Session, seconds
from livesteer.client.ticket import Ticket, TicketBase
from livesteer.client.topology import FileWatch
from livesteer.model.cluster import split_address
from livesteer.model.coordinates import brief
from livesteer.model.entries import (
    ADVANCE,
    ALARM,
    CANCEL,
    DEFINE,
    FOLLOW,
    FORGET,
    GROUP,
    PAUSE,
    PAUSE_S_DEFAULT,
    PROCEED,
    RECORD,
    SAVE,
    SCHEDULE,
    Checkpoint,
    Outcome,
)
from livesteer.model.errors import BadRequest, Unauthorized, Unavailable
from livesteer.model.extras import IS_LIGHT
from livesteer.model.monitors import Monitor
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import load_view
from livesteer.wire import api, codec, public

if TYPE_CHECKING:
    from livesteer.client.kept import Kept

TIMEOUT_S = 10.0
_PAGE_ENTRIES = 1000  # A long history is fetched so many at a time.
RECYCLED_BYTES = 24 << 20
UPLOAD_BYTES_PER_S = 4 << 20  # The default timeout allows for an upload as slow as this.


class Object(Declared):
    """A mesh, point set or parameters object. Its declared views and commands are its methods."""

    def __init__(self, run: Run, spec: ObjectSpec) -> None:
        self.spec = spec
        self.run = run
        self.session = run.session

    async def query(
        self,
        view: str,
        /,
        *args: Any,
        timeout: float | None = None,
        allow_partial: bool = False,
        last_kept: bool = False,
        **named: Any,
    ) -> Reply:
        """Ask for a view at the newest finished step. With `last_kept`, a hung or dead run may give an older one."""
        given = compound.view_args(self, view, args, named, timeout, allow_partial=allow_partial, last_kept=last_kept)
        request = api.Query(0, self.spec.name, view, given, last_kept=bool(last_kept), key=self._key)
        answer = await self.session.request(request, seconds(timeout, self.run.timeout))
        return whole(Reply(answer, self.spec, view, given), allow_partial)

    def command(self, name: str, /, *args: Any, timeout: float | None = None, **named: Any) -> asyncio.Future[Ticket]:
        """Send a command. It takes its place in this client's order now; await the result for its ticket.

        Like every command, it also takes `based_on`, `note` and `override`.
        """
        return self._command(name, args, named, timeout, taken_from(named))

    def _command(
        self, name: str, args: tuple[Any, ...], named: dict[str, Any], timeout: float | None, options: CommandOptions
    ) -> asyncio.Future[Ticket]:
        """All of `named` are the simulation's arguments."""
        spec = self.spec
        if (name, len(args)) == ("set", 2) and not spec.traits.spatial and str(args[0]) in spec.params:
            named, args = {args[0]: args[1], **named}, ()  # This allows set("inflow", 300), as on a mesh.
        given = arguments.for_command(self, name, args, named, [*options, *["timeout"] * (timeout is not None)])
        return self.run._send(api.Call(spec.name, name, given, spec.incarnation), {"": given}, timeout, options)

    def subscribe(
        self,
        view: str,
        /,
        *args: Any,
        every: int | None = None,
        timeout: float | None = None,
        allow_partial: bool = False,
        **named: Any,
    ) -> Subscription:
        """A view every `every` steps, until the run ends. A reply's `skipped` counts updates missed before it."""
        given = compound.view_args(self, view, args, named, timeout, allow_partial=allow_partial, every=every)
        every = 1 if every is None else every
        request = api.Subscribe(0, self.spec.name, view, given, self._key, every=every, interval_s=0.0)

        def wrap(answer: api.Reply, skipped: int) -> Reply:
            return whole(Reply(answer, self.spec, view, given, skipped), allow_partial)

        return Subscription(Follower(self.session, request, seconds(timeout, self.run.timeout), self.run.timeout), wrap)

    @unless_declared
    def define(
        self,
        name: str,
        expression: str,
        unit: str = "",
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """Name an expression, so that everybody can use it as a field until it is forgotten."""
        return self.run.define(self.name, name, expression, unit, timeout, **options)

    @unless_declared
    def track(self, name: str, field: str, how: str = "max", **options: Any) -> asyncio.Future[Ticket]:
        """Keep a statistic over time for each sample of a window.

        `how` is "max", "min", "first" or "duration". It also takes `min_level`, and a window's `region`, `shape`,
        `axis` and `offset`. With `keep_every` or `keep_every_time`, the map is also stored at each multiple of that.
        """
        return self.run.track(self.name, name, field, how, **options)

    @unless_declared
    async def tracked(self, name: str, **options: Any) -> Reply:
        """A track as a window's reply, with `when`, `since_step` and `steps_missed`. `stride` thins its samples."""
        return await self.run.tracked(self.name, name, **options)

    @unless_declared
    async def kept(self, name: str, **options: Any) -> Kept:
        """One map of a track, or of a record of a window, with the built-in views. It takes a run's `kept` options."""
        return await self.run.kept(self.name, name, **options)

    @unless_declared
    async def tiles(
        self, field: str, limits: tuple[float, float], hours: float = 24.0, timeout: float | None = None
    ) -> str:
        """The address of an XYZ layer for a GIS. Whoever has it can see that layer for so long, and nothing else."""
        return await self.run.tiles(self.name, field, limits, hours, timeout)

    @unless_declared
    def follow(
        self, parameter: str, times: Any, values: Any, timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """Have a float parameter follow a series, linearly in model time, until it is cancelled, set or replaced."""
        return self.run._follow(self.spec, parameter, times, values, timeout, options)

    async def gather(self, field: str | list[str], **options: Any) -> Any:
        """Fetch a whole field, or a list of them, all from one step."""
        return await _bulk().gather(_bulk().GatherTarget(self.session, self.spec, self.run.timeout), field, **options)

    def stream(self, field: str | list[str], **options: Any) -> AsyncIterator[Any]:
        """A whole field, or a list of them, from one step, in chunks of whole patches."""
        return _bulk().stream(_bulk().GatherTarget(self.session, self.spec, self.run.timeout), field, **options)


class Subscription:
    """An asynchronous iterator of replies. It can go on after an error, and ends when it is closed or dropped."""

    def __init__(self, follower: Follower, wrap: Callable[[api.Reply, int], Reply]) -> None:
        self._follower = follower
        self._wrap = wrap
        weakref.finalize(self, follower.close_soon).atexit = False

    def __aiter__(self) -> Subscription:
        return self

    async def __anext__(self) -> Reply:
        update = await self._follower.next()
        if update is None:
            raise StopAsyncIteration
        return self._wrap(*update)

    async def aclose(self) -> None:
        self._follower.close()


class Run:
    """A connection to one run, through any of its gateways."""

    def __init__(self, session: Session, timeout: float) -> None:
        self.session = session
        self.timeout = timeout
        self.run_id = session.run_id
        self.user = session.welcome.user
        self.can_steer = session.welcome.can_steer
        self.known: dict[str, Object] = {}
        self._abandoned = Abandoned()
        self._budgeting = asyncio.Lock()  # Changes to the budget are made in the order of the calls.

    def __getitem__(self, name: str) -> Object:
        """An object that existed at connection, or at the last `await run.objects()`."""
        if name not in self.known:
            raise no_such_object(name, self.known, "; `await run.objects()` looks again")
        return self.known[name]

    async def objects(self, timeout: float | None = None) -> dict[str, Object]:
        """The objects that the simulation offers now, by name."""
        catalogue = await self._ask(api.Describe(0), timeout)
        old = self.known
        self.known = {
            spec.name: old[spec.name] if spec.name in old and old[spec.name].spec == spec else Object(self, spec)
            for spec in catalogue.objects
        }
        return dict(self.known)

    async def query_all(
        self,
        questions: Iterable[Any],
        timeout: float | None = None,
        *,
        allow_partial: bool = False,
        last_kept: bool = False,
    ) -> list[Reply]:
        """Ask a list of (object, view, arguments). The replies come in order and all from one step, or none does."""
        asked = compound.Questions(self.__getitem__, questions, last_kept)
        return asked.replies(await self._ask(asked.request, timeout), allow_partial)

    def command_all(
        self, commands: Iterable[Any], timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """Send a list of (object, command, arguments) as one entry: all apply at one step, in order, or none."""
        args = compound.group(self.__getitem__, commands)
        parts = compound.arguments_in({"object": "", "args": args})
        return self._send(api.Call("", GROUP, args), parts, timeout, options)

    def schedule(
        self,
        object: str | list[Any],
        command: str | None = None,
        args: Mapping[str, Any] | None = None,
        *,
        at_step: int | None = None,
        at_time: float | None = None,
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """Have the ranks run a command, or a list as for `command_all`, once they reach a step or a model time.

        The ticket's outcome says whether the plan is in place. The action's own comes later, in the history.
        """
        given = compound.schedule(self.__getitem__, object, command, args, at_step, at_time)
        return self._send(api.Call("", SCHEDULE, given), compound.arguments_in(given["action"]), timeout, options)

    def cancel(
        self, schedule: Any, timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """Cancel a schedule or a `follow`, given its index, ticket or record. That is rejected if it is over."""
        index = _whole_number("a schedule's index", getattr(schedule, "index", schedule))
        proof = {"proof": schedule._proof} if isinstance(schedule, TicketBase) else {}
        return self._send(api.Call("", CANCEL, {"index": index, **proof}), {}, timeout, options)

    def follow(
        self,
        object: str,
        parameter: str,
        times: Any,
        values: Any,
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """Have a float parameter follow a series, linearly in model time, until it is cancelled, set or replaced."""
        return self._follow(self[object].spec, parameter, times, values, timeout, options)

    def _follow(
        self, spec: ObjectSpec, parameter: str, times: Any, values: Any, timeout: float | None, options: CommandOptions
    ) -> asyncio.Future[Ticket]:
        args = forcing.request([it.spec for it in self.known.values()], spec, parameter, times, values)
        return self._send(api.Call("", FOLLOW, args, spec.incarnation), {"": args}, timeout, options)

    def pause(
        self, at_most_s: float = PAUSE_S_DEFAULT, timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """Pause the run, if it has --allow-pause. It goes on by itself `at_most_s` after each stop."""
        return self._send(api.Call("", PAUSE, {"at_most_s": at_most_s}), {}, timeout, options)

    def advance(
        self, steps: int = 1, timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """Let a paused run take so many steps, and pause again. Within its timeout, `wait` waits for that too."""
        return self._send(api.Call("", ADVANCE, {"steps": steps}), {}, timeout, options)

    def proceed(self, timeout: float | None = None, **options: Unpack[CommandOptions]) -> asyncio.Future[Ticket]:
        """Let a paused run go on."""
        return self._send(api.Call("", PROCEED, {}), {}, timeout, options)

    def save(self, timeout: float | None = None, **options: Unpack[CommandOptions]) -> asyncio.Future[Ticket]:
        """Ask the solver for a checkpoint. The ticket's `wait` returns once that is listed."""
        return self._send(api.Call("", SAVE, {}), {}, timeout, options)

    async def checkpoints(self, timeout: float | None = None) -> list[Checkpoint]:
        """Those that the solver has saved, in the order of their steps. Each has a `step`, a `time` and a `path`."""
        return (await self._ask(api.ListCheckpoints(0), timeout)).checkpoints

    async def branch(
        self,
        folder: str | os.PathLike[str],
        *,
        skip: Iterable[Any] = (),
        add: Iterable[Any] = (),
        until_step: int | None = None,
        until_time: float | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Make a what-if in a new folder on this machine, and return it as a `WhatIf`, whose `start` runs it.

        It repeats this run's commands at their steps, but for the indices in `skip`. Each of `add` is a step and an
        (object, command, arguments), or a monitor in that form. It pauses at `until_step` or `until_time`.
        """
        import livesteer  # Its WhatIf is from a layer above this one, and loads only now.
        from livesteer.client import branches

        asked, path = branches.checked(skip, until_step, until_time), Path(folder).expanduser().absolute()
        added, arrays = await branches.additions(self, add, timeout)
        fetch = partial(branches.fetch_backup, self.session)
        await asyncio.to_thread(livesteer.WhatIf._make, path, asked, added, arrays, fetch)
        return livesteer.WhatIf(path)._for_asyncio()

    async def schedules(self, timeout: float | None = None) -> list[api.Record]:
        """The schedules whose actions are still to run, in the order of the log."""
        records: list[api.Record] = []
        after = 0
        while page := (await self._ask(api.History(0, after, scheduled=True), timeout)).records:
            records = records + page
            after = page[-1].index
        return records

    def define(
        self,
        object: str,
        name: str,
        expression: str,
        unit: str = "",
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """As an object's `define`."""
        args = {"object": object, "name": name, "expression": expression, "unit": unit}
        return self._send(api.Call("", DEFINE, args), {}, timeout, options)

    def record(
        self,
        name: str,
        object: str,
        view: str,
        args: Mapping[str, Any] | None = None,
        *,
        every: int | None = None,
        every_time: float | None = None,
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """Keep a view's replies, with no client connected: at every step, or so many steps or so much time apart."""
        given = past.record(self.__getitem__, name, (object, view, args), every, every_time)
        return self._send(api.Call("", RECORD, given), {}, timeout, options)

    def alarm(
        self,
        name: str,
        object: str,
        view: str,
        args: Mapping[str, Any] | None = None,
        *,
        above: float | None = None,
        below: float | None = None,
        then: Iterable[Any] | None = None,
        timeout: float | None = None,
        **options: Unpack[CommandOptions],
    ) -> asyncio.Future[Ticket]:
        """Test a view at every step, and fire once it is beyond a limit. `then` is a list as for `command_all`."""
        given = past.alarm(self.__getitem__, name, (object, view, args), above, below, then)
        return self._send(api.Call("", ALARM, given), {}, timeout, options)

    async def series(
        self,
        name: str,
        since_step: int | None = None,
        until_step: int | None = None,
        *,
        order: int | None = None,
        attempt: int | None = None,
        timeout: float | None = None,
    ) -> past.Series:
        """A record's values over time. Both steps are included. `order` and `attempt` pick an earlier one."""
        return await past.series(partial(self._ask, timeout=timeout), name, since_step, until_step, order, attempt)

    async def recorded(
        self,
        name: str,
        *,
        at_step: int | None = None,
        at_time: float | None = None,
        order: int | None = None,
        timeout: float | None = None,
    ) -> Reply:
        """A record's newest reply at or before a step or a model time, or its newest of all."""
        return await past.recorded(partial(self._ask, timeout=timeout), name, at_step, at_time, order)

    async def alarms(self, timeout: float | None = None) -> list[api.Alarm]:
        """The alarms that have not been forgotten, whether they have fired or not."""
        return (await self._ask(api.ListAlarms(0, seen=self.session.seen), timeout)).alarms

    def track(
        self, object: str, name: str, *args: Any, timeout: float | None = None, **named: Any
    ) -> asyncio.Future[Ticket]:
        """As an object's `track`."""
        options = taken_from(named)
        return self._send(tracks.call(self[object].spec, name, args, named), {}, timeout, options)

    async def tracked(
        self,
        object: str,
        name: str,
        *,
        stride: int = 1,
        order: int | None = None,
        timeout: float | None = None,
        allow_partial: bool = False,
        last_kept: bool = False,
    ) -> Reply:
        """As an object's `tracked`."""
        specs = {it.name: it.spec for it in self.known.values()}
        args = {"object": object, "name": name, "stride": _whole_number("stride", stride)}
        args |= {} if order is None else {"order": _whole_number("order", order)}
        return whole(
            await tracks.read(self.session.request, specs, args, seconds(timeout, self.timeout), last_kept),
            allow_partial,
        )

    async def kept(
        self,
        object: str,
        name: str,
        *,
        at_step: int | None = None,
        at_time: float | None = None,
        order: int | None = None,
        timeout: float | None = None,
        allow_partial: bool = False,
        last_kept: bool = False,
    ) -> Kept:
        """As an object's `kept`. `at_step` or `at_time` chooses the newest stored map at or before that."""
        if object not in self.known:
            await self.objects(timeout)
        args = past.moment(name, at_step, at_time, order) | {"object": object}
        specs = {name: it.spec for name, it in self.known.items()}
        found = await tracks.kept(self.session.request, specs, args, seconds(timeout, self.timeout), last_kept)
        whole(found, allow_partial)
        return found

    async def tiles(
        self, object: str, field: str, limits: tuple[float, float], hours: float = 24.0, timeout: float | None = None
    ) -> str:
        """As an object's `tiles`."""
        spec = self.known[object].spec if object in self.known else None
        asked = compound.tiles(object, {"field": field, "limits": limits, "hours": hours}, spec)
        answer = await self._ask(asked, timeout)
        gateways = self.session.gateways
        address = max(gateways.peers, key=lambda peer: peer.ready and peer.link is gateways.link).place.address
        is_local = public.is_loopback(split_address(address)[0])
        return f"{'http' if is_local else 'https'}://{address}{answer.path}"

    async def orders(self, timeout: float | None = None, *, forgotten: bool = False) -> list[Monitor]:
        """The definitions, tracks, records and alarms in force. Each has a `name`, `kind`, `object` and `args`.

        With `forgotten` it gives those that have ended and can still be read, by giving their `index` as `order`.
        """
        listed = await self._ask(api.ListOrders(0, seen=self.session.seen, forgotten=bool(forgotten)), timeout)
        return listed.forgotten if forgotten else listed.orders

    def forget(
        self, name: str, timeout: float | None = None, **options: Unpack[CommandOptions]
    ) -> asyncio.Future[Ticket]:
        """End a definition, track, record or alarm. What was kept can still be read."""
        return self._send(api.Call("", FORGET, {"name": name}), {}, timeout, options)

    async def status(self, nodes: bool = False, timeout: float | None = None) -> api.Status:
        """The run's health. With `nodes`, each agent adds its own figures."""
        status: api.Status = await self._ask(api.Inspect(0, bool(nodes)), timeout)
        self.session.seen = self.session.seen.after(status)
        return status

    async def history(
        self,
        after: int | None = None,
        limit: int = 100,
        timeout: float | None = None,
        *,
        region: Any = None,
        field: str | None = None,
        object: str | None = None,
        user: str | None = None,
    ) -> list[api.Record]:
        """Logged commands with their outcomes, oldest first: the first `limit` after index `after`, or else the newest.

        Only those that pass all the filters count. `region` and `field` match writes as conflicts do. A named region
        needs `object`.
        """
        limit, after = _whole_number("limit", limit), None if after is None else _whole_number("after", after)
        names: dict[str, Any] = {"field": field, "object": object, "user": user}
        if wrong := [name for name, it in names.items() if not isinstance(it, str | None)]:
            raise BadRequest(f"{wrong[0]} must be a name, not {brief(names[wrong[0]])}")
        if region is not None:
            spec = self.known[object].spec if object in self.known else ObjectSpec("the run", "parameters")
            region = arguments.region(spec, region)
        arguments.encoded(names | {"region": region})
        records: list[api.Record] = []
        before = None
        while True:
            wanted = min(limit, _PAGE_ENTRIES)
            page = await self._ask(api.History(0, after, wanted, before=before, region=region, **names), timeout)
            records = page.records + records if after is None else records + page.records
            count = len({it.index for it in page.records})  # A schedule's action has a record too, with its index.
            if not (limit := limit - count) or (count < wanted and not page.cut):
                return records
            after, before = (None, records[0].index) if after is None else (records[-1].index, None)

    async def active(self, timeout: float | None = None) -> list[api.Active]:
        """The schedules, forcings and monitors that are still acting. Each has `index`, `name`, `user` and `kind`."""
        return (await self._ask(api.ListActive(0), timeout)).items

    async def outcome(self, index: int, timeout: float | None = None) -> Outcome:
        """Wait for the outcome of anybody's command, by its index in the log."""
        request = api.Await(0, _whole_number("index", index))
        return (await self.session.insist(request, seconds(timeout, self.timeout))).outcome

    async def set_budget(self, budget: float, timeout: float | None = None) -> None:
        """Set the share of step time that steering may add, such as 0.05. Only the user `owner` may lower it."""
        if not self.can_steer:
            raise Unauthorized(f"{self.user}'s token may only watch; ask for one that may steer")
        if not isinstance(budget, int | float | np.number):
            raise BadRequest(f"the budget must be a number such as 0.05, not {budget!r}")
        clock = self.session.loop.time
        deadline = clock() + seconds(timeout, self.timeout)
        async with self._budgeting:
            answer = api.Outdated(0, 0)
            while type(answer) is api.Outdated:
                request = api.SetBudget(0, float(budget), after=answer.changes)
                answer = await self._ask(request, max(deadline - clock(), 1e-3))

    async def close(self) -> None:
        """Gives commands that are on their way, but not those already in doubt, until their deadlines."""
        try:
            await self.session.pipeline.drain()
        finally:
            self.session.close()

    async def __aenter__(self) -> Run:
        return self

    async def __aexit__(self, *exc_info: object) -> None:
        await self.close()

    def __repr__(self) -> str:
        return f"<Run {self.run_id}, as {self.user}, who may {'steer' if self.can_steer else 'watch'}>"

    def _send(
        self, call: api.Call, parts: dict[str, dict[str, Any]], timeout: float | None, options: CommandOptions
    ) -> asyncio.Future[Ticket]:
        """`parts` are the arguments within the call that may be uploaded, by the prefix of their uploads' names."""
        session = self.session
        places = {at + name: (args, name) for at, args in parts.items() for name in args}
        large = arguments.bulky({label: args[name] for label, (args, name) in places.items()})
        arrays = {label: np.array(places[label][0].pop(places[label][1]), order="C") for label in large}
        size = sum(array.nbytes for array in arrays.values())
        data = arguments.encoded(call.args)  # Decoded below, so that a resend is the same whatever the caller changes.
        timeout_s = seconds(timeout, self.timeout + size / UPLOAD_BYTES_PER_S)
        identity = partial(_identity, call.object, call.command, data, arrays)
        self._abandoned.check_no_retry(identity)
        submit = api.Submit(0, "", 0, 0, call.object, call.command, codec.decode(data), call.incarnation)
        submit.seen = session.seen
        submit.withdraws = True
        heed(submit, options, call.args, self.run_id)
        pending = PendingCommand(
            submit, len(data) + size, session.loop.time() + timeout_s, session.loop.create_future()
        )
        pending.ticket = pending.acked.ticket = Ticket(pending, session, self.timeout)  # type: ignore[attr-defined]
        session.submit(pending, partial(_bulk().upload, session, arrays, timeout_s) if arrays else None)
        if accumulates(self.known.get, call.object, call.command, call.args):
            self._abandoned.watch(pending, identity)
        return pending.acked

    def _ask(self, request: Any, timeout: float | None) -> Awaitable[Any]:
        return self.session.request(request, seconds(timeout, self.timeout))


def _identity(object: str, command: str, args: bytes, arrays: dict[str, np.ndarray]) -> bytes:
    digest = blake2b(codec.encode((object, command, args)), digest_size=16)
    for array in arrays.values():
        digest.update(array.data)
    return digest.digest()


class connect:
    """Open a run: `run = await connect(...)`, or `async with connect(...) as run`.

    `target` is a connection file, a run's folder, or the URLs of one or more gateways. `timeout` is the default for
    every call. With `describe`, connecting also waits, for up to that long, for the simulation's list of objects.
    `random` picks the gateway and names the client in the log, so two clients must never share a seed.
    """

    def __init__(
        self,
        target: Target = None,
        token: str | None = None,
        *,
        timeout: float | None = None,
        ca: str | os.PathLike[str] | None = None,
        describe: bool = True,
        random: Random | None = None,
    ) -> None:
        self._open = partial(open_run, target, token, timeout, ca, describe, random)

    def __await__(self) -> Generator[Any, None, Run]:
        return self._open().__await__()

    async def __aenter__(self) -> Run:
        self._run = await self._open()
        return self._run

    async def __aexit__(self, *exc_info: object) -> None:
        await self._run.close()


async def open_run(
    target: Target,
    token: str | None,
    timeout: float | None,
    ca: str | os.PathLike[str] | None,
    describe: bool = False,
    random: Random | None = None,
) -> Run:
    timeout_s = seconds(timeout, TIMEOUT_S)
    session = Session(*locate(target, token, ca), random or SystemRandom())
    if file := file_of(target):
        session.gateways.file = FileWatch(file, session.token, ca)
    _keep_freed_pages()
    try:
        await session.log_in(timeout_s)
        run = Run(session, timeout_s)
        if describe:
            for path in () if IS_LIGHT else PACKING:
                load_view(path)  # Imported now, and not while the loop has queries to serve.
            with suppress(Unavailable):  # The run may not have begun. Its status and history can still be read.
                await run.objects()
    except BaseException:
        session.close()
        raise
    return run


def _bulk() -> Any:
    """Imported when first needed, since it takes a fifth of the time in which a command line starts."""
    from livesteer.client.bulk import calls

    return calls


def _keep_freed_pages() -> None:
    """glibc hands large freed blocks back to the kernel, so each reply would fault its buffers in anew.

    It raises that threshold to the largest block that it has seen freed. So free one, without ever touching it.
    """
    np.empty(RECYCLED_BYTES, np.uint8)


def _whole_number(name: str, value: Any) -> int:
    if not isinstance(value, int | np.integer) or not 0 <= value < 1 << 62:
        raise BadRequest(f"{name} must be a whole number, 0 or more, not {value!r}")
    return int(value)
