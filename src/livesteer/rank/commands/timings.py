"""What each handler's last call took here. It prices the schedules of a gateway that has not timed the handler."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from copy import copy
from typing import Any

from livesteer.model.entries import Command
from livesteer.rank.collectives.comm import Communicator, least_of
from livesteer.rank.objects.steerable import Steerable
from livesteer.wire.receipts import Receipt


class Timings:
    def __init__(self, comm: Communicator, targets: Mapping[str, Steerable]) -> None:
        self._comm = comm
        self._targets = targets
        # By object and handler: the call's regions, its receipt, and how many calls share that.
        self._last: dict[tuple[str, str], tuple[list[Any], Receipt, int]] = {}

    def note(self, command: Command, receipt: Receipt, is_paused: bool) -> None:
        """A receipt will yet get the solver's work on its effects. In a pause it will lose its cost instead."""
        if receipt.fate == "applied" and not command.builtin:
            for name, regions in (calls := list(self._calls(command))):
                self._last[name] = regions, copy(receipt) if is_paused else receipt, len(calls)

    def price_us(self, action: Command) -> int:
        """That of the slowest rank, or 0 if some handler has not last run with these regions. Collective."""
        cost_s, is_known = 0.0, True
        for name, regions in self._calls(action):
            last = self._last.get(name)
            is_known = is_known and last is not None and last[0] == regions
            cost_s += last[1].cost_s / last[2] if last else 0.0
        votes = least_of(self._comm, -cost_s, is_known)
        return int(-1e6 * votes[0]) + 1 if votes[1] else 0

    def _calls(self, command: Command) -> Iterator[tuple[tuple[str, str], list[Any]]]:
        for it in command.of_objects:
            if not it.builtin and (target := self._targets.get(it.key)) is not None:
                declared = getattr(target.spec.commands.get(it.name), "params", {})
                yield (it.key, it.name), [it.args.get(at) for at, param in declared.items() if param.type == "region"]
