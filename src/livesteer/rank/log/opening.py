"""How an attempt starts. Rank 0 alone reads files and talks to gateways, and tells the others what it found."""

from __future__ import annotations

import gc
import logging
import operator
import os
import socket
import tempfile
import weakref
from collections.abc import Callable, Iterable
from copy import copy
from functools import partial
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import IO, TYPE_CHECKING, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.frames.folder import AGENTS_SOCKET, other_release
from livesteer.model.cluster import Cluster, Layout, LogPlace, load_cluster
from livesteer.model.entries import (
    FORMAT,
    TRACK,
    Blob,
    Checkpoint,
    Command,
    Entry,
    Outcome,
    Progress,
    Script,
    genesis,
    unknown_kind,
)
from livesteer.model.errors import SteeringError, Unavailable, UsageError
from livesteer.model.release import OURS, Release, refusal
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.rank.collectives.failures import end_job
from livesteer.rank.log.launched import check_launch
from livesteer.rank.log.ledger import decode_command, may_have_blobs
from livesteer.rank.log.sender import Sender
from livesteer.rank.log.takeover import Lookout
from livesteer.wire import codec

if TYPE_CHECKING:
    from livesteer.rank.log.log_client import LogClient
    from livesteer.rank.log.run_folder import RunFolder
    from livesteer.wire import tree

_INDICES_MAX = 1 << 20
_LAST_WORD_S = 1.0  # for the run's folder
_CHANGING_THE_PAST = (
    "To change a run's past, end its processes, run `livesteer branch NEW_DIR --take-over`, with --skip for "
    "commands to leave out, and go on in NEW_DIR. Later commands may then end differently, and alarms are tested anew"
)
logger = logging.getLogger(__name__)


class Wishes(NamedTuple):
    """Arguments of `attach`."""

    resume: bytes | None
    replay: str | Path | None
    skip: Iterable[int]
    revise: Iterable[int]
    keep: Iterable[int]
    unsteered: bool


class Unsaved(Struct, frozen=True):
    """The commands that a replay leaves out, since the log has no steps for them. None applied before `step`."""

    first: int
    last: int
    step: int | None  # which formats 1 and 2 don't say

    @classmethod
    def of(cls, entries: list[Entry]) -> Unsaved | None:
        if not entries:
            return None
        made = cls(entries[0].index, entries[-1].index, decode_command(entries[0].body).after_step)
        logger.warning("%s", made)
        return made

    def __str__(self) -> str:
        return (
            f"the replay leaves out commands {self.first} to {self.last}, since the log has no steps for them. If the "
            "run applied them, resume it from its last checkpoint, which saves their steps; if not, skip them"
        )

    def check(self, step: int) -> None:
        """For a replay that has applied all the others, and closes at this step."""
        if self.step is None or step >= self.step:
            raise UsageError(f"the result may not be the run's: {self}")


class AttemptStart(Struct, frozen=True):
    script: Script
    progress: Progress | None = None
    attempt: int = 0  # 0 when there is no steering network
    cluster: Cluster | None = None
    error: str = ""
    unsaved: Unsaved | None = None
    revise: list[int] = []  # In a replay, these commands may end otherwise than the log says.

    @property
    def budget(self) -> float:
        return self.cluster.budget if self.cluster else 0.05


class Ending(Struct, frozen=True):
    """The entries that were acked and are still to apply. If it is `cut_short`, there may be more."""

    entries: list[Entry]
    cut_short: bool = False


class LogSource:
    """Where rank 0 gets the log from: the run's gateways, a file to replay, or nowhere.

    It imports what it needs late, since asyncio and TLS would cost every other rank 3 MB.
    """

    def __init__(self, folder: str | Path | None, replay: str | Path | None) -> None:
        self._folder, self._replay = folder, replay and os.path.abspath(replay)  # the solver may change its folder
        self._client: LogClient | None = None
        self._spool: IO[bytes] | None = None  # a file with no name, for arrays that wait for their commands
        self._spooled: dict[str, tuple[int, int]] = {}  # by digest: where, and how long
        self._skipped: set[int] = set()
        self._sender: Sender | None = None
        self._has_finished = False
        self._last_step = 0
        self._untaken: tree.Finish | None = None  # No gateway has answered it.
        self.run_folder: RunFolder | None = None  # until this attempt has ended the run itself
        self.lookout: Lookout | None = None  # on every rank of a steered run
        self.abandoned = False  # the simulation has left its `with` block by an exception

    def describe(self) -> AttemptStart:
        """Only the cluster, if there is one. No attempt is begun."""
        steered = self._folder and not self._replay
        return AttemptStart(Script(""), cluster=_for_ranks(load_cluster(self._folder or "")) if steered else None)

    def open(self, progress: Progress | None, skip: list[int], revise: list[int]) -> AttemptStart:
        if self._replay:
            from livesteer.log.script import WholeLog

            log = WholeLog.read(self._replay)
            progress = _adopt(progress, log.run_id)
            script = self._with_blobs(log.replay(progress, skip, revise), progress)
            return AttemptStart(script, progress, unsaved=Unsaved.of(log.unsaved()), revise=revise)
        if not self._folder:
            if not progress:
                return AttemptStart(Script(""))
            dropped = sorted(progress.schedules.keys() & skip)
            script = Script(progress.run_id, skipped=dropped, attempt=progress.attempt)
            return AttemptStart(self._with_blobs(script, progress), progress)
        from livesteer.rank.log.log_client import LogClient
        from livesteer.rank.log.run_folder import RunFolder

        if skip or revise:
            raise UsageError(f"a resume no longer takes skip or revise, nor their variables. {_CHANGING_THE_PAST}")
        cluster = load_cluster(self._folder)
        if cluster.branch and progress and os.environ.get("LIVESTEER_MUST_STAND"):  # `WhatIf.start` sets it.
            end = cluster.branch.end
            if end.has_reached_end(progress.step, progress.time, progress.slack):
                raise UsageError(
                    f"the solver's checkpoint is of step {progress.step}, so the branch can't stand at its end. Make "
                    "the branch again, or read what it has kept with livesteer.open, or go on with "
                    f"`livesteer run --resume --dir {self._folder} -- SOLVER`"
                )
        self._client = LogClient(cluster, Path(self._folder))
        progress = _adopt(progress, cluster.origin)
        attempt, script = self._client.begin(progress, _abandoned_attempt(cluster.run_id, progress))
        self.run_folder = RunFolder(Lookout(Path(self._folder), cluster.run_id, attempt), cluster)
        _attached[cluster.run_id] = (weakref.ref(self), attempt, progress.step if progress else -1)
        return AttemptStart(self._with_blobs(script, progress), progress, attempt, _for_ranks(cluster))

    def seal(self, attempt: int, step: int, after: int | None, digest: bytes = b"") -> Ending:
        """Close the log, and get the entries that follow `after`, whose hash is `digest`, as far as they can be had."""
        assert self._client
        entries: list[Entry] = []
        last, self._last_step = None, step
        try:
            last, self.run_folder = self._client.seal(attempt, step), None
            for entry in self._client.entries(last if after is None else after, last):
                self._fetch_blobs([] if entry.index in self._skipped else [decode_command(entry.body)])
                entries.append(entry)
        except SteeringError as error:
            logger.warning("closing without the log: %s", error)
            if self.run_folder and after is not None and isinstance(error, Unavailable):
                entries = list(takewhile(self._finds_arrays, self.run_folder.acked_after(after, digest)))
            return Ending(entries, cut_short=last is not None or isinstance(error, Unavailable))
        return Ending(entries)

    def send(self, attempt: int, item: Outcome | Checkpoint) -> None:
        """It does nothing except on rank 0 of a steered run. It waits only after closing, when the job may end next."""
        if self._has_finished and isinstance(item, Checkpoint):
            self.finish(attempt, [], [item])
        elif client := self._client:
            self._sender = self._sender or Sender(partial(copy(client).save, attempt))
            self._sender.send(item)

    def finish(self, attempt: int, outcomes: list[Outcome], checkpoints: Iterable[Checkpoint] = ()) -> None:
        sender, self._sender, self._has_finished = self._sender, None, True
        if not self._client:
            return
        unsent = [*(sender.close() if sender else ()), *checkpoints]
        if self._untaken:
            outcomes, unsent = self._untaken.outcomes + outcomes, self._untaken.checkpoints + unsent
        try:
            self._client.finish(attempt, outcomes, unsent)
            self._untaken = None
        except SteeringError as error:
            if isinstance(error, Unavailable):
                self._leave_last_word(attempt, outcomes, unsent)
            lost = (
                "the checkpoint may not be listed" if checkpoints else "the steps of the last commands may not be saved"
            )
            logger.warning("%s: %s", lost, error)

    def _leave_last_word(self, attempt: int, outcomes: list[Outcome], checkpoints: list[Checkpoint]) -> None:
        from livesteer.rank.log.last_word import LastWord
        from livesteer.wire.tree import Finish, Seal

        assert self._client and self.lookout
        self._untaken = Finish(attempt, outcomes, checkpoints)
        word = LastWord(Seal(attempt, self._last_step), self._untaken)
        self.lookout.within(_LAST_WORD_S, partial(word.leave, self.lookout.folder, self._client.cluster))

    def catch_up(self, request: tree.CatchUp) -> int:
        """On rank 0 of a steered run."""
        assert self._client
        return self._client.catch_up(request)

    def read_blob(self, blob: Blob) -> bytes:
        if not self._spool:
            from livesteer.wire.blobs import read_blob_beside

            return read_blob_beside(Path(self._replay or ""), blob)
        start, size = self._spooled[blob.digest]
        self._spool.seek(start)
        return self._spool.read(size)

    def _with_blobs(self, script: Script, progress: Progress | None) -> Script:
        """Make sure of the arrays of the script and of waiting schedules, while all ranks can be told of a failure."""
        self._skipped = set(script.skipped)
        commands = {it.index: decode_command(it.body) for it in script.entries if may_have_blobs(it.body)}
        commands |= script.out_of_turn | (progress.schedules if progress else {})
        self._fetch_blobs([it for index, it in commands.items() if index not in self._skipped])
        return script

    def _fetch_blobs(self, commands: list[Command]) -> None:
        for blob in {blob.digest: blob for it in commands for blob in it.uploads}.values():
            if not self._client:
                self.read_blob(blob)
            elif blob.digest not in self._spooled:
                self._keep(blob.digest, self._client.download(blob))

    def _finds_arrays(self, entry: Entry) -> bool:
        """With no gateway."""
        assert self.run_folder
        for blob in () if entry.index in self._skipped else decode_command(entry.body).uploads:
            if blob.digest in self._spooled:
                continue
            if (data := self.run_folder.array(blob)) is None:
                return False
            try:
                self._keep(blob.digest, data)
            except UsageError:
                return False
        return True

    def _keep(self, digest: str, data: bytes) -> None:
        try:
            self._spool = self._spool or tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
            self._spooled[digest] = self._spool.seek(0, os.SEEK_END), len(data)
            self._spool.write(data)
            self._spool.flush()
        except OSError as error:
            raise UsageError(f"cannot keep the arrays of logged commands in {self._folder}: {error}") from error


# By run: this process's last attempt, and the step that it began from.
_attached: dict[str, tuple[weakref.ref[LogSource], int, int]] = {}


def open_run(
    comm: Communicator,
    wishes: Wishes,
    folder: str | Path | None,
    node: str | None,
) -> tuple[AttemptStart, LogSource, str]:
    """Collective. Also gives this rank's node. Raises UsageError on all ranks if the attempt can't start."""
    _check_releases(comm)
    replay = wishes.replay
    # Open MPI passes the environment only to ranks on its own machine, and rank 0 need not be one of those.
    folder = (folder if comm.rank == 0 else None) or os.environ.get("LIVESTEER_DIR")
    named = from_first(comm, os.fsencode(os.path.abspath(folder)) if folder else None)
    source = LogSource(named and os.fsdecode(named[1]), replay) if comm.rank == 0 else LogSource(None, None)
    if not (named or replay) and comm.rank == 0 and "OMPI_COMM_WORLD_SIZE" in os.environ:
        logger.warning("no rank has LIVESTEER_DIR, so the run is not steered; Open MPI needs `-x LIVESTEER_DIR`")

    tracks: dict[str, bytes] = {}  # They may be large, so they stay on rank 0 until it deals them out.

    def begin() -> AttemptStart:
        skip, revise = _indices("skip", wishes.skip), _indices("revise", wishes.revise)
        progress = None if wishes.resume is None else _read_progress(wishes.resume)
        if progress and progress.run_id and not (named or replay):
            _refuse_unless(wishes.unsteered or os.environ.get("LIVESTEER_UNSTEERED") == "1", progress)
        if progress and TRACK in progress.duties:
            tracks[TRACK] = progress.duties.pop(TRACK)
        if _indices("keep", wishes.keep):
            raise UsageError(f"keep and LIVESTEER_KEEP have been removed. {_CHANGING_THE_PAST}")
        return source.open(progress, skip, revise)

    node = node or os.environ.get("LIVESTEER_NODE") or socket.gethostname()
    if named and (cluster := _on_first_rank(comm, source.describe).cluster):
        check_launch(comm)
        node = _place(comm, cluster, node)
    opening = _on_first_rank(comm, begin)
    if opening.progress:
        opening.progress.duties.update(tracks)
    if named and opening.cluster:
        source.lookout = Lookout(Path(os.fsdecode(named[1])), opening.cluster.run_id, opening.attempt)
    return opening, source, node


def _on_first_rank(comm: Communicator, work: Callable[[], AttemptStart]) -> AttemptStart:
    data = None
    if comm.rank == 0:
        try:
            data = codec.encode(work())
        except (SteeringError, OSError) as error:
            data = codec.encode(AttemptStart(Script(""), error=str(error)))
    opening: AttemptStart = codec.decoder(AttemptStart).decode(comm.broadcast(data, 0))
    if opening.error:
        raise UsageError(opening.error)
    return opening


def _for_ranks(cluster: Cluster) -> Cluster:
    return replace(cluster, secret="", stations=[], log=LogPlace(), layout=Layout())


def _place(comm: Communicator, cluster: Cluster, host: str) -> str:
    """The run's name for this rank's node. A container has a host name of its own, but sees its agent's folder."""
    node = cluster.find_node(host)
    if node is None:
        here = [it for it in cluster.nodes if cluster.node_dir(it).exists()]
        node = here[0] if len(here) == 1 else None
    if stray := from_first(comm, None if node else host.encode(errors="replace")):
        raise UsageError(
            f"rank {stray[0]} is on {stray[1].decode()!r}, which is not among the run's nodes, so no agent would serve "
            f"it; set its LIVESTEER_NODE to a name from the run's list, such as {''.join(cluster.nodes[:1])}"
        )
    folder = cluster.node_dir(node or host)
    theirs = None if (folder / AGENTS_SOCKET).exists() else other_release(folder, "agent")
    _refuse_together(comm, refusal(f"the agent of {node}", theirs, "the solver") if theirs else "")
    return node or host


def _check_releases(comm: Communicator) -> None:
    """These are the first collectives in every release, since the later ones may differ between releases."""
    comm.minimum(least := np.array([comm.size + 1.0]))
    if least[0] <= comm.size:  # Releases that did not name themselves began with such a minimum too, of at most that.
        logger.critical("%s", refusal("another rank", Release(), f"rank {comm.rank}"))
        end_job()  # Those ranks have gone on to another collective, and would wait there for ever.
    theirs = codec.decoder(Release).decode(comm.broadcast(codec.encode(OURS) if comm.rank == 0 else None, 0))
    _refuse_together(comm, refusal("rank 0", theirs, f"rank {comm.rank}"))


def _refuse_together(comm: Communicator, reason: str) -> None:
    if first := from_first(comm, reason.encode() or None):
        raise UsageError(first[1].decode())


def _abandoned_attempt(run_id: str, progress: Progress | None) -> int:
    """This process's earlier attempt, if it has given that up without closing it. Otherwise 0."""
    if run_id not in _attached:
        return 0
    gc.collect()
    reference, attempt, first_step = _attached[run_id]
    earlier = reference()
    return attempt if earlier is None or earlier.abandoned or (progress and progress.step > first_step) else 0


def _read_progress(data: bytes) -> Progress:
    try:
        progress: Progress = codec.decoder(Progress).decode(data)
    except (TypeError, *codec.DECODE_ERRORS) as error:
        raise UsageError(f"resume must be the bytes that checkpoint() returned: {error}") from error
    if progress.format > FORMAT:
        raise UsageError(f"the checkpoint has format {progress.format}, from a later release; upgrade livesteer")
    if refusal := unknown_kind(progress.kinds):
        raise UsageError(f"the checkpoint {refusal}")
    return progress


def _refuse_unless(unsteered: bool, progress: Progress) -> None:
    if not unsteered:
        raise UsageError(
            f"the checkpoint is from the steered run {progress.run_id}, whose log may hold commands after its "
            f"{progress.index}, and this job has no LIVESTEER_DIR. Resume it with `livesteer run --resume`, or give "
            "attach the log as `replay`. To go on without those commands, set LIVESTEER_UNSTEERED=1"
        )


def _indices(name: str, given: Iterable[int]) -> list[int]:
    """An argument's, and those of its environment variable."""
    variable = f"LIVESTEER_{name.upper()}"
    return _listed(name, [given, read_indices(variable, os.environ.get(variable, ""))])


def read_indices(name: str, text: str) -> list[int]:
    spans: list[Iterable[int]] = []
    for word in text.replace(",", " ").split():
        first, dash, last = word.partition("-")
        if not (first.isdecimal() and (not dash or (last.isdecimal() and int(first) <= int(last)))):
            raise UsageError(f"{name} must list commands' indices, as in 3,7-20, and has {word[:50]!r}")
        spans.append(range(int(first), int(last or first) + 1))
    return _listed(name, spans)


def _listed(name: str, spans: list[Iterable[int]]) -> list[int]:
    try:
        indices = list(map(operator.index, islice(chain(*spans), _INDICES_MAX + 1)))
    except TypeError as error:
        raise UsageError(f"{name} must be a list of commands' indices: {error}") from error
    if len(indices) > _INDICES_MAX or not all([-(2**63) < it < 2**63 for it in indices]):
        raise UsageError(f"{name} names more than a log can hold; give {_INDICES_MAX} indices at most")
    return indices


def _adopt(progress: Progress | None, run_id: str) -> Progress | None:
    """A checkpoint of an unsteered run has no history to contradict, so any run may continue from it."""
    if progress and not progress.run_id:
        return replace(progress, run_id=run_id, hash=genesis(run_id))
    return progress
