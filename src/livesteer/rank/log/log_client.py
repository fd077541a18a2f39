"""Rank 0's dealings with the log, before the first step, after the last, and in a branch. Each is bounded.

A gateway sends beats while it works on a request. So one that is merely busy is waited for, and a dead or frozen one
is passed over. Closing has one allowance for all of its requests, whether there are beats or not, since a batch system
may be about to kill a job that has yet to write its checkpoint.
"""

from __future__ import annotations

import os
import secrets
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Any

from msgspec.structs import replace

from livesteer.frames.topology import take_from_agent
from livesteer.log.disk import sync_folder
from livesteer.model.cluster import Cluster
from livesteer.model.deferred import InForce
from livesteer.model.entries import SCHEDULE, Blob, Checkpoint, Command, Entry, Outcome, Progress, Script
from livesteer.model.errors import SteeringError, Unavailable, UsageError
from livesteer.model.lineage import Lineage
from livesteer.model.monitors import for_the_log
from livesteer.rank.log.run_folder import COPIED_BYTES_PER_S
from livesteer.rank.log.takeover import attempt_in, note_attempt, started_file
from livesteer.wire import blobs, codec, link, secure, tree

RESUME_S, CLOSE_S, FIRST_S = 60.0, 8.0, 0.5
_FINISH_S = 1.5  # of closing's time, which a lost array must leave for saving the outcomes
_BEYOND_ANY_LOG = 1 << 52
_SOME_SCHEDULE = Command("", SCHEDULE, {})
_verdicts = codec.decoder(tree.Verdict | tree.Beat)


class LogClient:
    """Rank 0's requests to the gateways. `_patience_s` is the time that it may still spend on them."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self._turn = 0
        self._patience_s = RESUME_S  # what is left of the time that failed tries may take, or at closing all tries
        self._closing = False

    def begin(self, progress: Progress | None, abandons: int) -> tuple[int, Script]:
        """This attempt's number, and the entries that it must apply at their saved steps."""
        if progress is None and self._is_first():
            return 1, Script(self.cluster.origin, attempt=1, lineage=Lineage())
        attempt, nonce = 0, secrets.token_hex(8)
        if progress:  # the log has no use for its values and arguments, which can outgrow any message
            progress = replace(
                progress,
                in_force=codec.encode(InForce.of(progress)) if self.cluster.restore else b"",
                values={},
                orders=for_the_log(progress.orders),
                duties={},
                plans={},
                schedules=dict.fromkeys(progress.schedules, _SOME_SCHEDULE),
            )
        begun = attempt_in(started_file(self.folder, self.cluster.run_id))
        while not attempt:
            newest = self._call(tree.Fetch(_BEYOND_ANY_LOG)).attempt
            try:
                attempt = self._ask_to_begin(tree.Begin(nonce, progress, newest, abandons, begun=begun)).number
            except UsageError:
                self._show_the_others(progress)
                raise
        with suppress(OSError):
            note_attempt(self.folder, self.cluster.run_id, attempt)
        script = self._fetch_saved(*((progress.index, progress.step) if progress else (0, -_BEYOND_ANY_LOG)))
        script.attempt = attempt
        return attempt, script

    def seal(self, attempt: int, step: int) -> int:
        """Close the log to new commands, and get its last index."""
        self._patience_s, self._closing = CLOSE_S, True
        return int(self._call(tree.Seal(attempt, step)).number)

    def entries(self, after: int, last: int) -> Iterator[Entry]:
        while after < last:
            for entry in self._call(tree.Fetch(after)).script.entries[: last - after]:
                after = entry.index
                yield entry

    def download(self, blob: Blob) -> bytes:
        if not self._closing:
            return blobs.download_blob(self.cluster, blob)
        started, copying_s = monotonic(), blobs.load_of([blob]) / COPIED_BYTES_PER_S
        try:
            return blobs.download_blob(self.cluster, blob, self._patience_s - _FINISH_S, copying_s)
        except Unavailable:
            copying_s = 0.0
            raise
        finally:
            spare_s = max(self._patience_s - _FINISH_S, 0.0)
            self._patience_s -= min(max(monotonic() - started - copying_s, 0.0), spare_s)

    def finish(self, attempt: int, outcomes: list[Outcome], checkpoints: list[Checkpoint]) -> None:
        self._patience_s = max(self._patience_s, _FINISH_S * bool(checkpoints))
        self._call(tree.Finish(attempt, outcomes, checkpoints))

    def save(self, attempt: int, outcomes: list[Outcome], checkpoints: list[Checkpoint]) -> None:
        """In mid-run, from a thread that has this client to itself."""
        self._patience_s = RESUME_S
        self._call(tree.Finish(attempt, outcomes, checkpoints))

    def catch_up(self, request: tree.CatchUp) -> int:
        """One try of one gateway. Raises Unavailable or OSError if another may succeed."""
        return int(self._try(request, 2.0).number)

    def _ask_to_begin(self, request: tree.Begin) -> Any:
        """A gateway that hears the last attempt knows best whether it still runs."""
        for _ in self.cluster.gateways if len(self.cluster.gateways) > 1 else ():
            with suppress(Unavailable, OSError):
                return self._try(replace(request, if_heard=True), 2.0)
        return self._call(request)

    def _show_the_others(self, progress: Progress | None) -> None:
        """A refused checkpoint may prove that the log has gone back. This begins nothing, as no attempt is so late."""
        for _ in self.cluster.gateways if progress and len(self.cluster.gateways) > 1 else ():
            turn = self._turn
            with suppress(SteeringError, OSError):
                self._try(tree.Begin(secrets.token_hex(8), progress, _BEYOND_ANY_LOG, 0), FIRST_S, 2.0)
            self._turn = turn + 1

    def _is_first(self) -> bool:
        """Only the run's own folder can tell. The log numbers attempts from copies, so no two get one number."""
        is_copy = self.cluster.home not in (0, self.folder.stat().st_ino)
        return not is_copy and self._mark_started() and not self._known_to_have_started()

    def _known_to_have_started(self) -> bool:
        """The run may have been started from a copy. A gateway that answers at once knows that."""
        for _ in self.cluster.gateways[:2]:
            with suppress(Unavailable, OSError):
                return bool(self._try(tree.Fetch(_BEYOND_ANY_LOG), FIRST_S).started)
        return False

    def _mark_started(self) -> bool:
        """False if the folder has the mark already. The first attempt has nothing to replay, so needs no gateway."""
        try:
            os.close(os.open(started_file(self.folder, self.cluster.run_id), os.O_CREAT | os.O_EXCL, 0o600))
        except FileExistsError:
            return False
        sync_folder(self.folder)
        return True

    def _fetch_saved(self, after: int, step: int) -> Script:
        """The entries that follow `after` and have saved steps, and the actions that have ended from this step on."""
        page = self._call(tree.Fetch(after, step))
        script: Script = page.script
        while after + len(script.steps) < page.saved:
            del script.entries[len(script.steps) :]
            page = self._call(tree.Fetch(after + len(script.steps)))
            script.entries += page.script.entries
            script.steps += page.script.steps
            script.times += page.script.times
            script.outcomes |= page.script.outcomes
        del script.entries[len(script.steps) :]
        script.earlier = page.saved
        return script

    def _call(self, request: tree.Message) -> Any:
        """Try the gateways in turn."""
        count = len(self.cluster.gateways)
        silence_s = (CLOSE_S if count == 1 else min(2.0, (CLOSE_S - 2) / count)) if self._closing else 2.0
        trouble: object = "closing has used up its time"
        while self._patience_s > 0:
            tried_at, working_s = monotonic(), self._working_s()
            try:
                verdict = self._try(request, min(silence_s, working_s, max(self._patience_s, 1.0)), working_s)
            except (Unavailable, OSError) as error:
                used_s = min(monotonic() - tried_at, silence_s)  # A prompt refusal is no sign of a slow gateway.
                trouble, silence_s = error, max(silence_s, 1.5 ** (1 / count) * used_s)
                sleep(0.05)
                self._patience_s -= monotonic() - tried_at
                continue
            if self._closing:
                self._patience_s -= monotonic() - tried_at
            return verdict
        if isinstance(trouble, Unavailable):
            raise Unavailable(f"the gateway at {self._address(-1)} could not use the log: {trouble}")
        raise Unavailable(
            f"no gateway of this run answered ({self._address(-1)}: {trouble}); start one, so that the log can be read"
        )

    def _working_s(self) -> float:
        """How long a gateway may work on a request. At closing a lone one has all the time, and others leave some."""
        if not self._closing:
            return link.WORKING_S_MAX
        return self._patience_s if len(self.cluster.gateways) == 1 else min(self._patience_s, CLOSE_S * 3 / 8)

    def _try(self, request: tree.Message, silence_s: float, working_s: float = link.WORKING_S_MAX) -> Any:
        """One gateway. After a failure it is the next one's turn."""
        take_from_agent(self.cluster)
        address, self._turn = self._address(0), self._turn + 1
        keys = secure.run_keys(self.cluster)
        verdict = link.exchange(address, [tree.Call(), request], _verdicts, silence_s, keys, working_s)
        if isinstance(verdict, tree.Denied):
            raise (UsageError if verdict.final else Unavailable)(verdict.reason)
        self._turn -= 1
        return verdict

    def _address(self, turns_ahead: int) -> str:
        return self.cluster.gateways[(self._turn + turns_ahead) % len(self.cluster.gateways)].tree
