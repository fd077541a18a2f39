"""Everything that the simulator replaces in the product, and the marks that show which branches a run reached.

Replaced: clocks, the kernels' times, sleep, rank 0's blocking socket and its nonce, links' proofs,
CPU affinity, ranks' processes, and the threads for slow views and for records.
Left out: bulk data, which uses threads, and late bells, which use the kernel's timers.
"""

from __future__ import annotations

import asyncio
import contextlib
import importlib
import logging
import math
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any
from unittest.mock import patch

from livesteer.agent import portions
from livesteer.agent.answers import Answerer
from livesteer.agent.cores import Cores
from livesteer.agent.frames import NodeFrames
from livesteer.agent.slow_views import Worker
from livesteer.frames.board import Board
from livesteer.frames.writer import FrameWriter
from livesteer.gateway import admission, command_bills, persistent, queries, tallies
from livesteer.gateway.flights import Flights
from livesteer.gateway.recorder import Recorder
from livesteer.gateway.run_state import RunState
from livesteer.log.rules import Draft
from livesteer.model.cluster import split_address
from livesteer.past.store import Store
from livesteer.rank.boundary import lane
from livesteer.rank.boundary.ballot import Ballot
from livesteer.rank.commands.pauses import Pauses
from livesteer.tree.uplink import Uplink
from livesteer.views import batch
from livesteer.wire import tree
from tests.simulator import ranks
from tests.support import descriptors

if TYPE_CHECKING:
    from tests.simulator.world import World

_SIMULATED = (
    "agent",
    "budget",
    "client",
    "frames",
    "front",
    "gateway",
    "log",
    "model",
    "past",
    "rank",
    "station",
    "tree",
    "wire",
)
_CLOCKS = ("monotonic", "perf_counter", "thread_time", "process_time", "sleep", "time")
_LANE_TURN_S = 0.7
_BULK = ("agent.agent.BulkPort", "gateway.gateway.BlobStore", "gateway.gateway.DataDisk")
_UNCOLLECTED = [(queries, "Flight"), (persistent, "Flight"), (tallies, "Tally"), (admission, "Bill")]
_UNCOLLECTED += [(admission, "Job"), (command_bills, "Job")]


class _NoBulk:
    problem = ""

    def __init__(self, *_: Any) -> None:
        pass

    async def start(self, listen: str | None) -> str:
        return ""

    def fetch_staged(self) -> None:
        pass

    def close(self) -> None:
        pass


class _Disk:
    """In place of the thread of the past's store."""

    def __init__(self) -> None:
        self.end = lambda: None

    async def run(self, work: Callable[[], Any]) -> Any:
        result = work()
        await asyncio.sleep(1e-3)
        return result


class _NoListener:
    number = 0

    def __init__(self, *_: Any) -> None:
        self.close = self.forget_ranks = lambda: None


@cache
def _clock_users() -> list[tuple[Any, str, str]]:
    """(module, its attribute, the clock's name), wherever a simulated module has imported a clock or `time`."""
    for name in (*_SIMULATED, "rank.steering", "rank.log.log_client", "wire.blobs", "aio"):
        importlib.import_module(f"livesteer.{name}")
    real = {id(getattr(time, name)): name for name in _CLOCKS} | {id(time): ""}
    prefixes = tuple(f"livesteer.{name}" for name in _SIMULATED)
    modules = [module for name, module in sys.modules.items() if name.startswith(prefixes)]
    return [(it, key, real[id(value)]) for it in modules for key, value in vars(it).items() if id(value) in real]


def _clocks(world: World) -> SimpleNamespace:
    scheduler = world.scheduler

    def cpu_time() -> float:
        scheduler.running.cpu_s += world.shape.cpu_s
        return scheduler.running.cpu_s

    def sleep(seconds: float) -> None:
        world.note_waiting()
        scheduler.running.sleep(seconds)

    return SimpleNamespace(
        monotonic=lambda: scheduler.now,
        perf_counter=lambda: scheduler.now + cpu_time(),
        thread_time=cpu_time,
        process_time=cpu_time,
        sleep=sleep,
        time=lambda: world.epoch_s + scheduler.now,
    )


class _Logs(logging.Handler):
    def __init__(self, world: World) -> None:
        super().__init__()
        self._world = world

    def emit(self, record: logging.LogRecord) -> None:
        world = self._world
        world.say(f"{record.levelname.lower()}: {record.getMessage()}")
        has_trace = record.exc_info or record.stack_info
        if has_trace and record.levelno >= logging.WARNING and not record.name.endswith("applier"):
            world.scheduler.fail("exception", self.format(record))


@contextlib.contextmanager
def installed(world: World) -> Iterator[None]:
    def exchange(address: str, messages: list[Any], *args: Any) -> Any:
        if not (isinstance(messages[-1], tree.CatchUp) and is_heading_for_an_end()):
            world.note_waiting()
        return ranks.exchange(world.scheduler.running, address, messages, *args)

    def running_rank() -> Any:
        (rank,) = [it for job in world.jobs for it in job.ranks if it.process is world.scheduler.running]
        return rank

    def note_arrival(pauses: Pauses, has_arrived: bool) -> None:
        if has_arrived:
            arrived_at[pauses] = running_rank().step

    def is_heading_for_an_end() -> bool:
        """A branch that has gone on from its end is a live run, and may not wait."""
        pauses = (rank := running_rank()).steering._commands.pauses
        return pauses.heading_for is not None or arrived_at.get(pauses) == rank.step

    arrived_at: dict[Pauses, int] = {}
    clocks, logger = _clocks(world), logging.getLogger("livesteer")
    here = [0]  # the core
    patches = [
        *(patch.object(it, key, getattr(clocks, name) if name else clocks) for it, key, name in _clock_users()),
        patch("livesteer.wire.link.exchange", exchange),
        # A paused rank may sleep. It does so for longer here, which keeps a trial quick.
        patch.multiple("livesteer.rank.commands.pauses", sleep=lambda _: world.scheduler.running.sleep(0.04), _POLLS=0),
        patch.multiple("livesteer._native", watch_sigterm=lambda: None, take_sigterm=bool, hold_sigterm=bool),
        # This watchdog runs in real time, and a killed rank would leave it to end the whole test process.
        patch("livesteer.rank.collectives.failures.Failures.watch", lambda *_: None),
        patch.multiple("livesteer.wire.secure", listen=_listen, connect=_connect),
        patch("secrets.token_hex", lambda size: world.random.randbytes(size).hex()),
        patch("os.sched_getaffinity", lambda pid: set(range(8))),
        patch("os.sched_setaffinity", lambda pid, cores: here.__setitem__(0, min(cores))),
        patch.multiple("livesteer.budget.clock", core=lambda: here[0], queued_s=lambda: None),
        patch("livesteer.budget.clock.unused_s", lambda _: (math.nan, math.nan)),
        patch("livesteer.budget.clock.held_s", clocks.perf_counter),
        patch("livesteer.budget.clock.shares_python", bool),
        patch.object(Cores, "_busy_threads", lambda *_: [frozenset(range(8))]),
        patch.multiple(logger, handlers=[_Logs(world)], propagate=False),
        *(patch(f"livesteer.{name}", _NoBulk) for name in _BULK),
        patch("livesteer.agent.agent.Listener", _NoListener),
        patch.multiple("livesteer.agent.portions", _PORTION_BYTES=100, WHOLE_BYTES_MAX=400),  # for toy answers
        patch("livesteer.past.peers.DiskThread", _Disk),
        patch("livesteer.agent.keeper.DiskThread", _Disk),
        patch("livesteer.tracks.spill.FREE_BYTES_MIN", 0),
        patch.multiple("livesteer.past.store", FREE_BYTES_MIN=0, SEGMENT_TURNS_MAX=25),
        watch(Store, "__init__", after=lambda store, _: world.scheduler.running.on_death.append(store.close)),
        watch(Pauses, "reach", after=note_arrival),
        _answer_costs(world),
        patch.object(Worker, "run", lambda _, job: asyncio.get_running_loop().call_soon(job)),
        patch.dict(os.environ, LIVESTEER_LANE=world.shape.lane),
        patch("livesteer.rank.boundary.accounts._LANE_TURN_S", _LANE_TURN_S),
        *(patch.object(it, name, _collectable(getattr(it, name))) for it, name in _UNCOLLECTED),
        *_descriptors(world),
        *_processes(world),
        *_marks(world),
    ]
    with contextlib.ExitStack() as stack:
        for it in patches:
            stack.enter_context(it)
        yield


def _answer_costs(world: World) -> Any:
    """The kernels time themselves, with a real clock."""
    split = batch.split

    def priced(answers: Any) -> dict[int, batch.Answer]:
        found = split(answers)
        for answer in found.values():
            answer.cost_s = world.answer_s
        return found

    return patch.object(batch, "split", priced)


async def _listen(keys: Any, address: str, host: str | None, factory: Any) -> Any:
    server = await asyncio.get_running_loop().create_server(factory, *split_address(address))
    return SimpleNamespace(address=address, close=server.close, counters=Counter())


async def _connect(keys: Any, address: str, factory: Any) -> Any:
    return (await asyncio.get_running_loop().create_connection(factory, *split_address(address)))[1]


@contextlib.contextmanager
def watch(owner: Any, name: str, before: Callable[..., Any] | None = None, after: Any = None) -> Iterator[None]:
    """Calls `before(self, *args)`, or `after(self, result)`, around a method and whatever watches it already."""
    method = getattr(owner, name)

    def watched(self: Any, *args: Any, **named: Any) -> Any:
        if before:
            before(self, *args, **named)
        result = method(self, *args, **named)
        if after:
            after(self, result)
        return result

    with patch.object(owner, name, watched):
        yield


def watch_questions(note: Callable[[Board, tuple[int, int, bytes]], Any]) -> Any:
    """A patch that calls `note(board, found)` with what a rank finds of each gateway's batches, as it answers them."""

    def before(board: Board, _: Any, asked: list[tuple[int, int, int]], *rest: Any) -> None:
        for batches in asked:
            note(board, batches[1:] if batches[3:] else board.questions(*batches))

    return watch(lane, "answer_staged", before=before)


def _descriptors(world: World) -> list[Any]:
    """A killed process's files are closed and its locks dropped, as the kernel would."""

    def opened(owner: Any, _: None) -> None:
        world.scheduler.running.on_death.append(lambda: release(owner))

    def release(owner: Any) -> None:
        for fd in descriptors.take(owner):
            os.close(fd)

    return [
        *(watch(kind, "__init__", after=opened) for kind in descriptors.OWNERS),
        *(watch(kind, name, before=descriptors.take) for kind, name in descriptors.OWNERS.items()),
    ]


@cache
def _collectable(kind: type) -> type:
    """A gateway hides these from Python's collector, for speed, and undoes their cycles as each query ends.

    One that is killed undoes none, and they would keep the whole world alive, with the files that it has mapped.
    """
    return type(kind)(kind.__name__, (kind,), {}, gc=True)


def _processes(world: World) -> list[Any]:
    """Each rank has a process whose state its agent can look up, and knows nothing of other ranks' attempts."""
    by_file: dict[int, Any] = {}

    def opened(writer: FrameWriter, _: None) -> None:
        by_file[os.fstat(writer._fd).st_ino] = world.scheduler.running

    def halted(reader: Any) -> str:
        process = by_file[os.fstat(reader.fd).st_ino]
        return "dead" if process.dead else "stopped" if process.frozen else ""

    return [
        watch(FrameWriter, "__init__", after=opened),
        patch("livesteer.agent.processes._halted", halted),
        patch("livesteer.frames.life.removed_files", lambda _: ()),  # It would search the machine's real processes.
        patch("livesteer.rank.log.opening._abandoned_attempt", lambda *_: 0),
    ]


def _marks(world: World) -> list[Any]:
    mark, parents, lanes = world.mark, {}, {}

    def linked(uplink: Uplink, link: Any, address: str) -> None:
        mark("station change", parents.setdefault(uplink, address) != address and address != uplink._addresses[0])

    def submitted(draft: Draft, submission: Any) -> None:
        known = draft.state.clients.get(submission.client)
        mark("resend of a logged command", known and submission.seq <= known.seq)

    def answered(answerer: Answerer, messages: list[Any]) -> None:
        mark("frame lost", any(it.answered != it.asked for it in messages))

    def reported(run_state: RunState, _: None) -> None:
        mark("change of lane", run_state.regular and lanes.get(run_state) is False)
        if run_state.regular or run_state in lanes:
            lanes[run_state] = run_state.regular

    def replying(flights: Flights, tally: Any, to: Any, results: Any, lacking: int, asked: Any) -> None:
        mark("answered by ranks", tally.serial < 0)
        mark("partial reply by ranks", tally.serial < 0 and lacking)
        mark("answered while stuck", flights._run_state.stuck and not flights._run_state.regular)
        mark(
            "answered in place", world.shape.toy.__name__ == "InPlace" and tally.mark is not flights._run_state.lasting
        )

    return [
        watch(RunState, "take_reports", after=reported),
        watch(Flights, "_reply", before=replying),
        watch_questions(lambda _, found: mark("batch missed", found[0] > found[1])),
        watch(portions, "_cut", after=lambda _, parts: mark("answers in portions", len(parts) > 1)),
        watch(Ballot, "relay", before=lambda ballot, _pass_arrays: mark("relay")),
        watch(Ballot, "count", after=lambda ballot, _: mark("fork", ballot.forked)),
        watch(Uplink, "_adopt", before=linked),
        watch(Draft, "submit", before=submitted),
        watch(Answerer, "messages", after=answered),
        watch(NodeFrames, "discard", before=lambda *_: mark("frame overwritten")),
        watch(Flights, "_retry", before=lambda *_: mark("query retried")),
        watch(Recorder, "distrust", before=lambda *_: mark("log distrusted")),
    ]
