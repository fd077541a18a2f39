"""How an attempt starts. Rank 0 alone reads files and talks to gateways, and tells the others what it found."""

from __future__ import annotations

import logging
import operator
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.entries import Blob, Command, Outcome, Progress, Script, genesis
from livesteer.model.errors import SteeringError, UsageError
from livesteer.rank.comm import Communicator
from livesteer.rank.office import Office
from livesteer.wire import codec
from livesteer.wire.blobs import download_blob, read_blob_beside

logger = logging.getLogger(__name__)


class Opening(Struct, frozen=True):
    script: Script
    progress: Progress | None = None
    attempt: int = 0  # 0 when there is no steering network
    cluster: Cluster | None = None
    error: str = ""

    @property
    def budget(self) -> float:
        return self.cluster.budget if self.cluster else 0.05


class Source:
    """Where rank 0 gets the log from: the run's gateways, a file to replay, or nowhere."""

    def __init__(self, folder: str | Path | None, replay: str | Path | None) -> None:
        self._folder, self._replay = folder, replay
        self._office: Office | None = None
        self._blobs: dict[str, bytes] = {}

    def open(self, progress: Progress | None, skip: list[int]) -> Opening:
        if self._replay:
            from livesteer.log import read_script

            whole = read_script(Path(self._replay))
            progress = _adopt(progress, whole.run_id)
            start, end = progress.index if progress else 0, len(whole.steps)
            script = Script(whole.run_id, whole.entries[start:end], whole.steps[start:], [*whole.skipped, *skip])
            return Opening(self._with_blobs(script), progress)
        if not self._folder:
            return Opening(Script(progress.run_id if progress else ""), progress)
        cluster = load_cluster(self._folder)
        self._office = Office(cluster, Path(self._folder))
        progress = _adopt(progress, cluster.run_id)
        attempt, script = self._office.begin(progress, skip)
        return Opening(self._with_blobs(script), progress, attempt, replace(cluster, secret="", nodes=[], stations=[]))

    def seal(self, attempt: int, applied: int) -> Script:
        assert self._office
        return self._with_blobs(self._office.seal(attempt, applied))

    def finish(self, attempt: int, outcomes: list[Outcome]) -> None:
        try:
            if self._office:
                self._office.finish(attempt, outcomes)
        except SteeringError as error:
            logger.warning("the steps of the last commands may not be saved: %s", error)

    def read_blob(self, blob: Blob) -> bytes:
        return self._blobs.pop(blob.digest)

    def _with_blobs(self, script: Script) -> Script:
        """Get the script's blobs now, while a failure can still be told to all ranks."""
        decode = codec.decoder(Command).decode
        for entry in script.entries:
            if (blob := decode(entry.body).blob) and blob.digest not in self._blobs:
                self._blobs[blob.digest] = self._load_blob(blob)
        return script

    def _load_blob(self, blob: Blob) -> bytes:
        if self._office:
            return download_blob(self._office.cluster, blob)
        return read_blob_beside(Path(self._replay or ""), blob)


def open_run(comm: Communicator, source: Source, resume: bytes | None, skip: Iterable[int]) -> Opening:
    """Collective. Raises UsageError on all ranks if the attempt can't start."""
    data = None
    if comm.rank == 0:
        try:
            data = codec.encode(source.open(None if resume is None else _read_progress(resume), _indices(skip)))
        except (SteeringError, OSError) as error:
            data = codec.encode(Opening(Script(""), error=str(error)))
    opening: Opening = codec.decoder(Opening).decode(comm.broadcast(data, 0))
    if opening.error:
        raise UsageError(opening.error)
    return opening


def _read_progress(data: bytes) -> Progress:
    try:
        progress: Progress = codec.decoder(Progress).decode(data)
    except (TypeError, *codec.DECODE_ERRORS) as error:
        raise UsageError(f"resume must be the bytes that checkpoint() returned: {error}") from error
    if progress.format != 1:
        raise UsageError(f"the checkpoint has format {progress.format}, from a later release; upgrade livesteer")
    return progress


def _indices(skip: Iterable[int]) -> list[int]:
    try:
        return list(map(operator.index, skip))
    except TypeError as error:
        raise UsageError(f"skip must be a list of commands' indices: {error}") from error


def _adopt(progress: Progress | None, run_id: str) -> Progress | None:
    """A checkpoint of an unsteered run has no history to contradict, so any run may continue from it."""
    if progress and not progress.run_id:
        return replace(progress, run_id=run_id, hash=genesis(run_id))
    return progress
