"""Rank 0's dealings with the log, before the first step and after the last. Each waits for a bounded time.

A gateway sends beats while it works on a request, and only silence counts against it. So one that is merely busy is
waited for, and a dead or frozen one is not.
"""

from __future__ import annotations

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

RESUME_S, CLOSE_S, FIRST_S = 60.0, 8.0, 0.5
_BEYOND_ANY_LOG = 1 << 52
_verdicts = codec.decoder(tree.Verdict | tree.Beat)


class LogClient:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self._turn = 0
        self._patience_s = RESUME_S  # what is left of the time that failed tries may take

    def begin(self, progress: Progress | None, skip: list[int], abandons: int) -> tuple[int, Script]:
        """This attempt's number, and the entries that it must apply at their saved steps."""
        if progress is None and not skip and self._mark_started() and not self._known_to_have_started():
            return 1, Script(self.cluster.run_id)
        attempt, nonce = 0, secrets.token_hex(8)
        while not attempt:
            newest = self._call(tree.Fetch(_BEYOND_ANY_LOG), patient=True).attempt
            attempt = self._call(tree.Begin(nonce, progress, skip, newest, abandons), patient=True).number
        with suppress(OSError):
            self._mark_started()
        return attempt, self._fetch(progress.index if progress else 0, None)

    def seal(self, attempt: int, applied: int) -> Script:
        """Close the log to new commands, and get those that are acked and still to apply."""
        self._patience_s = CLOSE_S
        return self._fetch(applied, self._call(tree.Seal(attempt)).number)

    def finish(self, attempt: int, outcomes: list[Outcome]) -> None:
        self._call(tree.Finish(attempt, outcomes))

    def _known_to_have_started(self) -> bool:
        """This may be a copy of the run's folder that lacks the mark. A gateway that answers at once knows better."""
        for _ in self.cluster.gateways[:2]:
            with suppress(Unavailable, OSError):
                return bool(self._try(tree.Fetch(_BEYOND_ANY_LOG), FIRST_S).started)
        return False

    def _mark_started(self) -> bool:
        """False if the folder has the mark already. The first attempt has nothing to replay, so needs no gateway."""
        try:
            os.close(os.open(self.folder / f"started-{self.cluster.run_id}", os.O_CREAT | os.O_EXCL, 0o600))
        except FileExistsError:
            return False
        sync_folder(self.folder)
        return True

    def _fetch(self, after: int, last: int | None) -> Script:
        """Entries up to `last`, or up to the last whose step is saved."""
        script = Script(self.cluster.run_id)
        while True:
            page = self._call(tree.Fetch(after + len(script.entries)), patient=last is None)
            wanted = max((page.saved if last is None else last) - after, 0)
            script.entries.extend(page.script.entries[: wanted - len(script.entries)])
            script.steps.extend(page.script.steps[: wanted - len(script.steps)])
            script.skipped[:] = page.script.skipped
            if len(script.entries) >= wanted:
                return script

    def _call(self, request: tree.Message, patient: bool = False) -> Any:
        """Try the gateways in turn. Unless `patient`, give up early if nothing listens at any of them."""
        count, started, refusals = len(self.cluster.gateways), monotonic(), 0
        silence_s = 2.0 if patient or count > 1 else CLOSE_S  # starting again would only lose a busy gateway's work
        while True:
            tried_at = monotonic()
            try:
                return self._try(request, min(silence_s, max(self._patience_s, 1.0)))
            except (Unavailable, OSError) as error:
                sleep(0.05)
                self._patience_s -= monotonic() - tried_at
                refusals, silence_s = refusals + isinstance(error, ConnectionRefusedError), 1.5 * silence_s
                if self._patience_s <= 0 or (not patient and refusals >= count and monotonic() - started > 1.0):
                    raise Unavailable(
                        f"no gateway of this run answered ({self._address(-1)}: {error}); start one, so that the log "
                        "can be read"
                    ) from None

    def _try(self, request: tree.Message, silence_s: float) -> Any:
        """One gateway. After a failure it is the next one's turn."""
        address, self._turn = self._address(0), self._turn + 1
        keys = secure.run_keys(self.cluster)
        verdict = link.exchange(address, [tree.Hello(""), request], _verdicts, silence_s, keys)
        if isinstance(verdict, tree.Denied):
            raise (UsageError if verdict.final else Unavailable)(verdict.reason)
        self._turn -= 1
        return verdict

    def _address(self, turns_ahead: int) -> str:
        return self.cluster.gateways[(self._turn + turns_ahead) % len(self.cluster.gateways)].tree
