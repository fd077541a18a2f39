"""`livesteer.open`, for both clients. Its calls are the asyncio client's own, on a session that reads files."""

from __future__ import annotations

import os
from collections.abc import Callable, Generator
from functools import partial, wraps
from pathlib import Path
from typing import Any, cast

from livesteer.client import aio
from livesteer.client.blocking import Worker
from livesteer.client.declared import no_such_object
from livesteer.ended.reader import Reader
from livesteer.ended.sources import source_at
from livesteer.log import CommandLog
from livesteer.model.errors import BadRequest, Unavailable, UsageError
from livesteer.model.spec import ObjectSpec


def _reading(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    def call(self: Ended, /, *args: Any, **named: Any) -> Any:
        return self._call(method, self._run, *args, **named)

    return call


class EndedObject:
    """What is known of one object: its declaration, and a mesh's maps."""

    def __init__(self, ended: Ended, spec: ObjectSpec) -> None:
        self.spec, self.name = spec, spec.name
        self.kept = partial(ended.kept, spec.name)

    def __repr__(self) -> str:
        return f"<{self.spec.kind} {self.name} of a run that has ended>"


class Ended:
    """A run that has ended. Its calls are those of a connection, and `ended["water"].kept` is a mesh's."""

    def __init__(self, run: aio.Run, worker: Worker | None) -> None:
        self.run_id, self.parent_run_id = run.run_id, run.session.welcome.parent_run_id
        self._run, self._worker = run, worker

    history = _reading(aio.Run.history)
    series = _reading(aio.Run.series)
    recorded = _reading(aio.Run.recorded)
    checkpoints = _reading(aio.Run.checkpoints)
    kept = _reading(aio.Run.kept)

    def __getitem__(self, name: str) -> EndedObject:
        if name not in self._run.known:
            raise no_such_object(name, self._run.known)
        return EndedObject(self, self._run.known[name].spec)

    def close(self) -> Any:
        """Whatever has been read stays usable."""
        if not self._worker:
            return self._run.session.close()
        if self._worker.running:
            try:
                self._worker.call(self._run.session.close)
            finally:
                self._worker.stop()

    def __enter__(self) -> Ended:
        return self

    def __exit__(self, *exc_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Run {self.run_id}, which has ended>"

    def _call(self, method: Callable[..., Any], *args: Any, **named: Any) -> Any:
        return self._worker.call(method, *args, **named) if self._worker else method(*args, **named)


def open(path: str | os.PathLike[str] = "run") -> Ended:
    """Read a backup, or the folder of a stopped run that holds its log. It starts no process, and changes no file.

    For a live run, or one whose data lie elsewhere, it raises BadRequest.
    """
    worker = Worker()
    try:
        return Ended(worker.call(_opened, path), worker)
    except BaseException:
        worker.stop()
        raise


class open_async:
    """As `livesteer.open`: `ended = await open(path)`, or `async with open(path) as ended`. Its calls are awaited."""

    def __init__(self, path: str | os.PathLike[str] = "run") -> None:
        self._path = path

    def __await__(self) -> Generator[Any, None, Ended]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Ended:
        self._ended = Ended(await _opened(self._path), None)
        return self._ended

    async def __aexit__(self, *exc_info: object) -> None:
        await self._ended.close()


async def _opened(path: str | os.PathLike[str]) -> aio.Run:
    try:
        source = await source_at(Path(path).expanduser())
        try:
            reader = Reader(await CommandLog.open(source.log, source.origin), source)
        except BaseException:
            await source.log.close()
            raise
    except (Unavailable, UsageError, OSError) as error:  # No later try would do better.
        raise BadRequest(f"cannot open {path}: {error}") from None
    run = aio.Run(cast(Any, reader), aio.TIMEOUT_S)
    await run.objects()
    return run
