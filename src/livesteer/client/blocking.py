"""The blocking client: the asyncio one, on a loop in a thread of its own.

So it can be shared between threads, works where a loop is already running, as in Jupyter, and goes on settling
commands in doubt while the caller does something else.
"""

from __future__ import annotations

import asyncio
import atexit
import os
import sys
import threading
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from functools import wraps
from importlib import import_module
from inspect import isawaitable, signature
from queue import Empty, SimpleQueue
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, TypeVar

import livesteer
from livesteer.client import aio, compound, past, ticket
from livesteer.client.declared import Declared, no_such_object, unless_declared
from livesteer.client.options import CommandOptions
from livesteer.client.places import Target
from livesteer.client.reply import Reply, whole
from livesteer.client.session import seconds
from livesteer.model.entries import Outcome
from livesteer.model.errors import Overloaded, SteeringError, Unavailable, UsageError
from livesteer.model.extras import IS_LIGHT
from livesteer.wire import api

if TYPE_CHECKING:
    pass

_P = ParamSpec("_P")
_T = TypeVar("_T")
CATALOGUE_AGE_S_MAX = 0.5
REFRESH_S = 1.0
_CANCEL_S = 5.0  # Another thread may be stopping the loop.


class Worker:
    """The loop's thread. It stops at `stop`, or when the run and all that came from it are garbage."""

    def __init__(self) -> None:
        self._loop = (asyncio if IS_LIGHT else import_module("uvloop")).new_event_loop()
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self.closers: list[Callable[[], None]] = []  # The thread runs these as it stops.
        self._thread = threading.Thread(target=_serve, args=(self._loop, self.closers), name="livesteer", daemon=True)
        self._thread.start()
        self._stop = weakref.finalize(self, _stop_loop, self._loop, self._pid)
        self._stop.atexit = False
        self._parked_by: int | None = None  # the thread that is ending the process
        _workers.add(self)

    @property
    def running(self) -> bool:
        return self._stop.alive and os.getpid() == self._pid and self._parked_by != threading.get_ident()

    def call(self, function: Callable[..., Any], /, *args: Any, **named: Any) -> Any:
        """Call a function in the loop's thread, and wait for its result, awaiting it there if need be."""
        if os.getpid() != self._pid:
            raise UsageError("this connection belongs to the parent process; connect again after a fork")
        if self._parked_by == threading.get_ident():
            raise Unavailable("this connection has been closed, since Python is exiting")
        results: SimpleQueue[asyncio.Future[Any]] = SimpleQueue()
        tasks: list[asyncio.Future[Any]] = []

        def start() -> None:
            tasks.append(_started(self._loop, function, args, named))
            tasks[0].add_done_callback(results.put)

        try:
            with self._lock:
                if not self._stop.alive:
                    raise Unavailable("this connection has been closed; connect again")
                self._loop.call_soon_threadsafe(start)
            task = results.get()
        except Unavailable:
            raise
        except BaseException as error:  # The user has pressed Ctrl-C. A command that has been sent may still apply.
            if isinstance(sent := self._cancel(tasks) or getattr(function, "__self__", None), ticket.Ticket):
                error.ticket = Ticket(self, sent)  # type: ignore[attr-defined]
                error.add_note(
                    "The command may yet apply. Ask this error's `ticket`, or the history, before resending."
                )
            raise
        try:
            return task.result()
        except asyncio.CancelledError:
            raise Unavailable("the connection was closed") from None
        except SteeringError as error:
            if isinstance(error.ticket, ticket.Ticket):
                error.ticket = Ticket(self, error.ticket)
            raise

    def _cancel(self, tasks: list[asyncio.Future[Any]]) -> Any:
        """Returns the ticket, if the call was a command. The loop may have yet to start it."""
        found: SimpleQueue[Any] = SimpleQueue()

        def cancel() -> None:
            for task in tasks:
                task.cancel()
            found.put(tasks and getattr(tasks[0], "ticket", None))

        with suppress(RuntimeError, Empty):
            self._loop.call_soon_threadsafe(cancel)
            return found.get(timeout=_CANCEL_S)
        return None

    def stop(self) -> None:
        with self._lock:
            self._stop()
        self._thread.join()

    def park(self) -> None:
        """Hold the thread for good. uvloop crashes the process if an event wakes it once Python has been finalised.

        The caller's later calls are refused. Those of daemon threads wait, so that they print no errors.
        """
        is_parked = threading.Event()

        def hold() -> None:
            _held = asyncio.all_tasks(self._loop)  # A pending task warns if it is collected.
            is_parked.set()
            threading.Event().wait()

        if not self.running:  # In a forked child, the lock may be held for good.
            return
        with self._lock:
            if not self._stop.alive:
                return
            self._parked_by = threading.get_ident()
            self._loop.call_soon_threadsafe(hold)
        is_parked.wait(_CANCEL_S)


class _AfterExitHandlers:
    """Python drops the arguments of exit handlers once all have run. So the user's own may still use a connection."""

    def __del__(self) -> None:
        for worker in [] if sys.is_finalizing() else list(_workers):
            worker.park()


_workers: weakref.WeakSet[Worker] = weakref.WeakSet()
atexit.register(id, _AfterExitHandlers())


def _started(
    loop: asyncio.AbstractEventLoop, function: Callable[..., Any], args: tuple[Any, ...], named: dict[str, Any]
) -> asyncio.Future[Any]:
    """A function that gives a future needs no task, which saves two turns of the loop."""
    try:
        result = function(*args, **named)
        if isawaitable(result):
            return asyncio.ensure_future(result)
        (done := loop.create_future()).set_result(result)
    except Exception as error:
        (done := loop.create_future()).set_exception(error)
    return done


def _stop_loop(loop: asyncio.AbstractEventLoop, pid: int) -> None:
    if os.getpid() == pid:
        loop.call_soon_threadsafe(loop.stop)


def _serve(loop: asyncio.AbstractEventLoop, closers: list[Callable[[], None]]) -> None:
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.get_loop().run_forever()
        for close in closers:
            close()
        runner.run(asyncio.sleep(0))  # This lets callers get the errors from closing, with their tickets.


class Ticket(ticket.TicketBase):
    def __init__(self, worker: Worker, inner: ticket.Ticket) -> None:
        super().__init__(inner._order)
        self._worker = worker
        self._inner = inner

    def wait(self, timeout: float | None = None) -> Outcome:
        """What became of the command. After this, every query by this client shows its effect."""
        return self._worker.call(self._inner.wait, timeout)

    def settle(self, timeout: float | None = None) -> int:
        """The index of a command that was in doubt, once it is known. Raises its refusal if it was refused."""
        return self._worker.call(self._inner.settle, timeout)

    def withdraw(self, timeout: float | None = None) -> bool:
        """Give up on a command in doubt. True if it will never apply; False if it had been logged after all."""
        return self._worker.call(self._inner.withdraw, timeout)


class Items:
    """An asynchronous iterator, read from a blocking caller. Anything else that it offers is passed through."""

    def __init__(self, worker: Worker, inner: AsyncIterator[Any]) -> None:
        self._worker = worker
        self._inner = inner

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        try:
            return self._worker.call(anext, self._inner)
        except StopAsyncIteration:
            raise StopIteration from None

    def close(self) -> None:
        if hasattr(self._inner, "aclose") and self._worker.running:
            self._worker.call(self._inner.aclose)

    def __enter__(self) -> Items:
        return self

    def __exit__(self, *exc_info: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


def _reading(method: Callable[Concatenate[Any, _P], Awaitable[_T]]) -> Callable[Concatenate[Any, _P], _T]:
    """The blocking form of a method of the asyncio client's run or object."""

    @wraps(method)
    def call(owner: Run | Object, /, *args: _P.args, **named: _P.kwargs) -> Any:
        result = owner._worker.call(getattr(owner._inner, method.__name__), *args, **named)
        return Ticket(owner._worker, result) if isinstance(result, ticket.Ticket) else result

    return call


def _sending(method: Callable[Concatenate[Any, _P], Awaitable[Any]]) -> Callable[Concatenate[Any, _P], Ticket]:
    """The same for a command, which returns once it is durably logged."""
    call = _reading(method)
    call.__dict__["__signature__"] = signature(method).replace(return_annotation="Ticket")
    return call


def _finding(
    method: Callable[Concatenate[Any, _P], Awaitable[Any]], look_up: Callable[[_Finder, Any], object]
) -> Callable[Concatenate[Any, _P], Ticket]:
    """The same for a run's command that names objects, since the asyncio client knows only those that it last listed.

    `look_up` is given a finder and the call's arguments as attributes, and passes each object's name to that finder.
    """
    send, parameters = _sending(method), signature(method)

    @wraps(send)
    def call(run: Run, /, *args: _P.args, **named: _P.kwargs) -> Ticket:
        bound = parameters.bind(run, *args, **named)
        bound.apply_defaults()
        given = bound.arguments
        for name in ("commands", "then"):  # These are read twice.
            if isinstance(given.get(name), Iterator):
                given[name] = list(given[name])
        look_up(find := _Finder(run, given["timeout"]), SimpleNamespace(**given))
        given["timeout"] = find.left()
        return send(*bound.args, **bound.kwargs)

    return call


class Object(Declared):
    """A mesh, point set or parameters object. Its declared views and commands are its methods."""

    def __init__(self, worker: Worker, inner: aio.Object) -> None:
        self.spec = inner.spec
        self._worker = worker
        self._inner = inner

    def query(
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
        run = self._inner.run
        request = api.Query(0, self.spec.name, view, given, last_kept=bool(last_kept), key=self._key)
        answer = self._worker.call(run.session.request, request, seconds(timeout, run.timeout))
        return whole(Reply(answer, self.spec, view, given), allow_partial)

    def command(self, name: str, /, *args: Any, **named: Any) -> Ticket:
        """Send a command, and return once it is logged. It also takes `timeout`, `based_on`, `note` and `override`."""
        return Ticket(self._worker, self._worker.call(self._inner.command, name, *args, **named))

    def _command(self, name: str, args: dict[str, Any], options: CommandOptions) -> Ticket:
        """All of `args` are the simulation's, even those that are named as the client's options are."""
        return Ticket(self._worker, self._worker.call(self._inner._command, name, (), args, None, options))

    def subscribe(self, view: str, /, *args: Any, **named: Any) -> Items:
        """A view every `every` steps, until the run ends. A reply's `skipped` counts updates missed before it."""
        return Items(self._worker, self._worker.call(self._inner.subscribe, view, *args, **named))

    def gather(self, field: str | list[str], **options: Any) -> Any:
        """Fetch a whole field, or a list of them, all from one step. `region` selects a part.

        `max_level` leaves out the detail of finer levels, for a preview.
        `out` is a file to write, which `overwrite` lets it replace, and `by_nodes` has the nodes write a Zarr store.
        `timeout` is how long to wait while nothing makes progress. `allow_partial` goes without the nodes that can't
        be reached at the start and lists them in `missing`, but not with `out`. `last_kept` accepts the last kept step
        of a hung or dead run. `progress` is True, False or a function of the bytes done and the bytes in all.
        `streams` fixes the number of connections, and `chunk_bytes` the size of a chunk, from 4 KiB to 4 MiB.
        """
        return self._worker.call(self._inner.gather, field, **options)

    def stream(self, field: str | list[str], **options: Any) -> Items:
        """A whole field, or a list of them, from one step, in chunks of whole patches."""
        return Items(self._worker, self._worker.call(self._inner.stream, field, **options))

    define = unless_declared(_sending(aio.Object.define))
    track = unless_declared(_sending(aio.Object.track))
    follow = unless_declared(_sending(aio.Object.follow))
    tracked = unless_declared(_reading(aio.Object.tracked))
    kept = unless_declared(_reading(aio.Object.kept))
    tiles = unless_declared(_reading(aio.Object.tiles))


class Run:
    """A connection to one run, through any of its gateways. Safe to share between threads."""

    def __init__(self, worker: Worker, inner: aio.Run) -> None:
        self._worker = worker
        self._inner = inner
        self.run_id = inner.run_id
        self.user = inner.user
        self.can_steer = inner.can_steer
        self._known: dict[str, Object] = {}
        self._listed_at = 0.0
        self.after_closing: Callable[[], object] = bool  # A branch that was started for it ends its processes.

    @property
    def timeout(self) -> float:
        """The default for every call."""
        return self._inner.timeout

    @timeout.setter
    def timeout(self, timeout_s: float) -> None:
        self._inner.timeout = timeout_s

    def __getitem__(self, name: str) -> Object:
        """The object that has this name now. Commands through it never reach a later object of the same name."""
        return _Finder(self, None)(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self.objects())

    def objects(self, timeout: float | None = None) -> dict[str, Object]:
        """The objects that the simulation offers now, by name."""
        listed = self._worker.call(self._inner.objects, timeout)
        self._known = {name: Object(self._worker, inner) for name, inner in listed.items()}
        self._listed_at = time.monotonic()
        return dict(self._known)

    def query_all(
        self,
        questions: Iterable[Any],
        timeout: float | None = None,
        *,
        allow_partial: bool = False,
        last_kept: bool = False,
    ) -> list[Reply]:
        """Ask a list of (object, view, arguments). The replies come in order and all from one step, or none does."""
        asked = compound.Questions(find := _Finder(self, seconds(timeout, self.timeout)), questions, last_kept)
        answer = self._worker.call(self._inner.session.request, asked.request, find.left())
        return asked.replies(answer, allow_partial)

    def tracked(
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
        how = {"stride": stride, "timeout": timeout, "allow_partial": allow_partial, "last_kept": last_kept}
        if object and object not in self._inner.known and self.status(timeout=timeout).state != "waiting":
            self.objects(timeout)
        return self._worker.call(self._inner.tracked, object, name, order=order, **how)

    def branch(
        self,
        folder: str | os.PathLike[str],
        *,
        skip: Iterable[Any] = (),
        add: Iterable[Any] = (),
        until_step: int | None = None,
        until_time: float | None = None,
        timeout: float | None = None,
    ) -> livesteer.WhatIf:
        """Make a what-if in a new folder on this machine, and return it as a `WhatIf`, whose `start` runs it.

        It repeats this run's commands at their steps, but for the indices in `skip`. Each of `add` is a step and an
        (object, command, arguments), or a monitor in that form. It pauses at `until_step` or `until_time`.
        """
        ends = {"until_step": until_step, "until_time": until_time, "timeout": timeout}
        return livesteer.WhatIf(self._worker.call(self._inner.branch, folder, skip=skip, add=add, **ends).folder)

    command_all = _finding(aio.Run.command_all, lambda find, it: compound.group(find, it.commands))
    schedule = _finding(
        aio.Run.schedule,
        lambda find, it: compound.schedule(find, it.object, it.command, it.args, it.at_step, it.at_time),
    )
    record = _finding(
        aio.Run.record,
        lambda find, it: past.record(find, it.name, (it.object, it.view, it.args), it.every, it.every_time),
    )
    alarm = _finding(
        aio.Run.alarm,
        lambda find, it: past.alarm(find, it.name, (it.object, it.view, it.args), it.above, it.below, it.then),
    )
    follow = _finding(aio.Run.follow, lambda find, it: find(it.object))
    track = _finding(aio.Run.track, lambda find, it: find(it.object))
    cancel = _sending(aio.Run.cancel)
    define = _sending(aio.Run.define)
    forget = _sending(aio.Run.forget)
    pause = _sending(aio.Run.pause)
    advance = _sending(aio.Run.advance)
    proceed = _sending(aio.Run.proceed)
    save = _sending(aio.Run.save)
    checkpoints = _reading(aio.Run.checkpoints)
    active = _reading(aio.Run.active)
    schedules = _reading(aio.Run.schedules)
    orders = _reading(aio.Run.orders)
    alarms = _reading(aio.Run.alarms)
    series = _reading(aio.Run.series)
    recorded = _reading(aio.Run.recorded)
    kept = _reading(aio.Run.kept)
    tiles = _reading(aio.Run.tiles)
    status = _reading(aio.Run.status)
    history = _reading(aio.Run.history)
    outcome = _reading(aio.Run.outcome)
    set_budget = _reading(aio.Run.set_budget)

    def close(self) -> None:
        if self._worker.running:
            try:
                with suppress(Unavailable):  # Another thread closed it first.
                    self._worker.call(self._inner.close)
            finally:
                self._worker.stop()
                self.after_closing()

    def __enter__(self) -> Run:
        return self

    def __exit__(self, *exc_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return repr(self._inner)

    def _ipython_key_completions_(self) -> list[str]:
        return list(self._known)


class _Finder:
    """Looks up the objects of one call. It asks for their list once at most, out of that call's time."""

    def __init__(self, run: Run, timeout: float | None) -> None:
        self._run = run
        self._timeout = timeout
        self._timeout_s = seconds(timeout, run.timeout)
        self._asked = False
        self._spent_s = 0.0

    def __call__(self, name: str) -> Object:
        run = self._run
        began = time.monotonic()
        if name not in run._known:
            run.objects(self._timeout_s - self._spent_s)
        elif not self._asked and began - run._listed_at > CATALOGUE_AGE_S_MAX:
            with suppress(Unavailable, Overloaded):
                run.objects(min(REFRESH_S, self._timeout_s / 2))
            run._listed_at = time.monotonic()
        self._asked = True
        self._spent_s = min(self._spent_s + time.monotonic() - began, 0.99 * self._timeout_s)
        if (found := run._known.get(name)) is None:
            raise no_such_object(name, run._known)
        return found

    def left(self) -> float | None:
        """None stays None, since the default for a command grows with its arrays."""
        return None if self._timeout is None else self._timeout_s - self._spent_s


def connect(
    target: Target = None,
    token: str | None = None,
    *,
    timeout: float | None = None,
    ca: str | os.PathLike[str] | None = None,
) -> Run:
    """Open a run. `target` is a connection file, a run's folder, or the URLs of one or more gateways.

    `timeout` is the default for every call, 10 s unless given. `ca` names the certificates to trust for https://.
    """
    worker = Worker()
    try:
        inner = worker.call(aio.open_run, target, token, timeout, ca)
    except BaseException:
        worker.stop()
        raise
    worker.closers.append(inner.session.close)
    return Run(worker, inner)
