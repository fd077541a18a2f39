"""Rank 0's dealings with the log, before the first step and after the last. Each waits for a bounded time."""

from __future__ import annotations

import math
import os
import secrets
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Any

from livesteer.log.disk import sync_folder
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Outcome, Progress, Script
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import codec, link, secure, tree

RESUME_S, CLOSE_S, FIRST_S = 60.0, 4.0, 0.5
_BEYOND_ANY_LOG = 1 << 52
_verdicts = codec.decoder(tree.Verdict)


class LogClient:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self._turn = 0

    def begin(self, progress: Progress | None, skip: list[int], abandons: int) -> tuple[int, Script]:
        """This attempt's number, and the entries that it must apply at their saved steps."""
        if progress is None and not skip and self._mark_started() and not self._known_to_have_started():
            return 1, Script(self.cluster.run_id)
        attempt, nonce = 0, secrets.token_hex(8)
        while not attempt:
            newest = self._call(tree.Fetch(_BEYOND_ANY_LOG), RESUME_S, patient=True).attempt
            attempt = self._call(tree.Begin(nonce, progress, skip, newest, abandons), RESUME_S, patient=True).number
        with suppress(OSError):
            self._mark_started()
        return attempt, self._fetch(progress.index if progress else 0, None, RESUME_S)

    def seal(self, attempt: int, applied: int) -> Script:
        """Close the log to new commands, and get those that are acked and still to apply."""
        return self._fetch(applied, self._call(tree.Seal(attempt), CLOSE_S).number, CLOSE_S)

    def finish(self, attempt: int, outcomes: list[Outcome]) -> None:
        self._call(tree.Finish(attempt, outcomes), CLOSE_S)

    def _known_to_have_started(self) -> bool:
        """This may be a copy of the run's folder that lacks the mark. A gateway that answers at once knows better."""
        for _ in self.cluster.gateways[:2]:
            with suppress(Unavailable):
                return bool(self._call(tree.Fetch(_BEYOND_ANY_LOG), FIRST_S, tries_max=1).started)
        return False

    def _mark_started(self) -> bool:
        """False if the folder has the mark already. The first attempt has nothing to replay, so needs no gateway."""
        try:
            os.close(os.open(self.folder / f"started-{self.cluster.run_id}", os.O_CREAT | os.O_EXCL, 0o600))
        except FileExistsError:
            return False
        sync_folder(self.folder)
        return True

    def _fetch(self, after: int, last: int | None, timeout_s: float) -> Script:
        """Entries up to `last`, or up to the last whose step is saved."""
        script = Script(self.cluster.run_id)
        while True:
            page = self._call(tree.Fetch(after + len(script.entries)), timeout_s, patient=last is None)
            wanted = max((page.saved if last is None else last) - after, 0)
            script.entries.extend(page.script.entries[: wanted - len(script.entries)])
            script.steps.extend(page.script.steps[: wanted - len(script.steps)])
            script.skipped[:] = page.script.skipped
            if len(script.entries) >= wanted:
                return script

    def _call(self, request: tree.Message, timeout_s: float, patient: bool = False, tries_max: float = math.inf) -> Any:
        """Try the gateways in turn. Unless `patient`, give up early if nothing listens at any of them."""
        gateways, started, refusals = self.cluster.gateways, monotonic(), 0
        reason, patience_s, last_turn = "no time", 2.0, self._turn + tries_max
        while (left_s := started + timeout_s - monotonic()) > 0 and self._turn < last_turn:
            address = gateways[self._turn % len(gateways)].tree
            try:
                messages, keys = [tree.Hello(""), request], secure.run_keys(self.cluster)
                verdict = link.exchange(address, messages, _verdicts, min(left_s, patience_s), keys)
                if not isinstance(verdict, tree.Denied):
                    return verdict
                if verdict.final:
                    raise UsageError(verdict.reason)
                reason = verdict.reason
            except OSError as error:
                reason, refusals = f"{address}: {error}", refusals + isinstance(error, ConnectionRefusedError)
                if not patient and refusals >= len(gateways) and monotonic() - started > 1.0:
                    break
            self._turn += 1
            patience_s *= 1.5
            sleep(0.05)
        raise Unavailable(f"no gateway of this run answered ({reason}); start one, so that the log can be read")
