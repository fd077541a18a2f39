"""A branch's folder as a client sees it, and running that branch on this machine."""

from __future__ import annotations

import asyncio
import os
import shutil
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any

from livesteer.client import aio, blocking
from livesteer.launch import branching
from livesteer.launch.collecting import wait_until_saved
from livesteer.launch.folder import LaunchError
from livesteer.launch.local import LocalCluster, importing_beside, load_saved
from livesteer.launch.supervisor_process import tail
from livesteer.log.branch import Wish
from livesteer.model.cluster import load_cluster
from livesteer.model.entries import ADVANCE, PROCEED, Branching, Command
from livesteer.model.errors import SteeringError, Unavailable, UsageError
from livesteer.wire import api

Progress = bool | Callable[[api.Status], None] | None
_LOOK_S, _END_S = 0.1, 10.0
_SEARCHED_MAX = 1000  # of the newest commands
_BEYOND = (
    "the branch has been told to go on, so it can't stand at its end. Make the branch again, or read what it has kept "
    "with livesteer.open, or go on with `livesteer run --resume --dir FOLDER -- SOLVER`"
)


class WhatIf:
    """A branch that `Run.branch` or `livesteer branch` has made in this folder.

    `checkpoint` is the copy that it starts from, and `checkpoint_step` is the step of that. Both may be None.
    """

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self.folder = Path(folder).expanduser().absolute()
        cluster = load_cluster(self.folder)
        if not cluster.branch:
            raise UsageError(f"the run in {self.folder} is not a branch")
        self._end = cluster.branch.end
        self.run_id = cluster.run_id
        self.checkpoint = self.folder / cluster.branch.checkpoint if cluster.branch.checkpoint else None
        self.checkpoint_step = cluster.branch.checkpoint_step

    def start(
        self,
        command: Sequence[str | os.PathLike[str]],
        ranks: int = 1,
        *,
        timeout: float | None = None,
        progress: Progress = None,
    ) -> blocking.Run:
        """Run the solver's command here, and return a connection once the branch pauses at its end.

        With no end, it returns once the inherited commands have been repeated. More than one rank starts the command
        under mpiexec. Closing the connection ends the branch's processes. `timeout` is the connection's default.
        `progress` is True, False or a function of the status. By default a terminal or a notebook shows it.
        """
        with ExitStack() as stack:
            cluster = stack.enter_context(self._running(command, ranks, progress, threading.Event()))
            run: blocking.Run = cluster.connect(timeout=timeout)
            run.after_closing = stack.pop_all().close
            return run

    def __repr__(self) -> str:
        start = f"step {self.checkpoint_step}" if self.checkpoint else "the beginning"
        return f"<Branch {self.run_id} in {self.folder}, from {start}>"

    @staticmethod
    def _make(
        folder: Path,
        asked: Mapping[str, Any],
        added: list[Command],
        arrays: dict[str, bytes],
        fetch: Callable[[Path], None],
    ) -> None:
        branching.from_connection(folder, Wish(additions=added, **asked), arrays, fetch)

    def _for_asyncio(self) -> AsyncWhatIf:
        return AsyncWhatIf(self.folder)

    @contextmanager
    def _running(
        self, command: Any, ranks: int, progress: Progress, given_up: threading.Event
    ) -> Iterator[LocalCluster]:
        if isinstance(command, str | os.PathLike) or not (words := [os.fspath(it) for it in command]):
            raise UsageError('give the command as a list of words, such as ["python", "model.py"]')
        if not shutil.which(words[0]):
            raise UsageError(f"{words[0]!r} is not a program that can be run; start a script as: python SCRIPT")
        saved = load_saved(self.folder).cluster
        kept = {name: getattr(saved, name) for name in ("allow_pause", "budget_id", "gather_dir")}
        shape: dict[str, Any] = {
            "gateways": len(saved.gateways),
            "budget": saved.budget,
            "store_bytes": saved.store_bytes,
        }
        cluster = LocalCluster(self.folder, nodes=1, ranks=ranks, saltmarsh=None, resume=True, settings=kept, **shape)
        with ExitStack() as stack:
            with importing_beside(words):
                stack.enter_context(cluster)
                _refuse_if_advanced(cluster, self._end)
                env = {"PYTHONUNBUFFERED": "1", "LIVESTEER_MUST_STAND": "1"}
                cluster.start_command(words, env=env, ranks=ranks if ranks > 1 else None)
            with _showing(self._end, progress) as show, cluster.connect() as run:
                reached: set[int] = set()
                while not _has_arrived(cluster, run, self._end, show, reached):
                    if given_up.wait(_LOOK_S):
                        raise Unavailable("the start of the branch was cancelled")
            stack.callback(_end, cluster)
            yield cluster


class AsyncWhatIf(WhatIf):
    @asynccontextmanager
    async def start(  # type: ignore[override]
        self,
        command: Sequence[str | os.PathLike[str]],
        ranks: int = 1,
        *,
        timeout: float | None = None,
        progress: Progress = None,
    ) -> AsyncIterator[aio.Run]:
        """As `WhatIf.start`, for `async with`."""
        stack, given_up, thread = ExitStack(), threading.Event(), ThreadPoolExecutor(1)
        try:
            started = thread.submit(stack.enter_context, self._running(command, ranks, progress, given_up))
            async with aio.connect((await asyncio.wrap_future(started)).folder, timeout=timeout) as run:
                yield run
        finally:
            given_up.set()
            closing = thread.submit(stack.close)
            thread.shutdown(wait=False)
            await asyncio.shield(asyncio.wrap_future(closing))


def describe(status: api.Status, branch: Branching) -> str:
    """How far a branch has come, for people."""
    if status.step is None:
        return "The branch is starting."
    if status.state == "paused":
        return f"The branch is paused at step {status.step}."
    if branch.until_time is not None:
        return f"The branch is at step {status.step}, and time {status.time or 0:g} of {branch.until_time:g}."
    return f"The branch is at step {status.step}{'' if branch.until_step is None else f' of {branch.until_step}'}."


@contextmanager
def _showing(branch: Branching, progress: Progress) -> Iterator[Callable[[api.Status], None]]:
    if callable(progress):
        yield progress
    elif progress or (progress is None and ("ipykernel" in sys.modules or (sys.stderr and sys.stderr.isatty()))):
        try:
            yield lambda status: print(f"\r{describe(status, branch):70}", end="", file=sys.stderr, flush=True)
        finally:
            print(file=sys.stderr)
    else:
        yield lambda status: None


def _refuse_if_advanced(cluster: LocalCluster, end: Branching) -> None:
    """It comes before the solver starts, since a new attempt would undo the records of the later steps."""
    newest = []
    with suppress(SteeringError), cluster.connect() as run:
        newest = [it for it in run.history(limit=_SEARCHED_MAX) if not it.command.key]
    for it in [it.outcome for it in newest if it.command.name in (ADVANCE, PROCEED) and it.outcome]:
        if it.status == "applied" and end.may_have_reached_end(it.step or 0, it.time):
            raise LaunchError(_BEYOND)


def _has_arrived(
    cluster: LocalCluster, run: blocking.Run, end: Branching, show: Callable[[api.Status], None], reached: set[int]
) -> bool:
    """`reached` collects the steps that have been seen at or beyond the end. A branch that stands has only one."""
    cluster.check()
    is_running = cluster.simulation_running()
    with suppress(SteeringError):
        if not is_running and cluster.has_attached():
            wait_until_saved(cluster.connect)
        show(status := run.status())
        if status.step is not None and status.state == "ended" and end.may_have_reached_end(status.step, status.time):
            return True  # That was the solver's own last step, which is served as any run's is.
        if status.step is not None and status.state == "running" and end.has_reached_end(status.step, status.time):
            reached.add(status.step)
        if status.state == ("paused" if end.has_end else "running") and status.applied >= status.logged:
            run.alarms()  # This has them tested up to here, which may log a firing.
            newest = run.history(limit=1)[:1]
            return all([it.index <= status.applied and (it.outcome or it.command.at_step is not None) for it in newest])
    if len(reached) > 1:
        raise LaunchError(_BEYOND)
    if not is_running:
        raise LaunchError(f"the solver has ended before the branch was ready. {tail(cluster.logs / 'simulation.log')}")
    return False


def _end(cluster: LocalCluster) -> None:
    """As `livesteer run` ends one, so that the folder has its last records and maps."""
    with suppress(SteeringError):
        cluster.end_simulation(_END_S)
    if cluster.has_past() and not cluster.simulation_running():
        wait_until_saved(cluster.connect)
