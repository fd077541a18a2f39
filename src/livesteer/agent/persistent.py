"""Keeps each gateway's persistent questions where the node's ranks find them, while that gateway renews them."""

from __future__ import annotations

import contextlib
from pathlib import Path
from time import monotonic

from livesteer.agent.ranks import NodeRanks
from livesteer.frames import persistent
from livesteer.frames.board import CALLS, PERSISTENT_UNTIL
from livesteer.wire import tree


class NodePersistent:
    def __init__(self, folder: Path, ranks: NodeRanks) -> None:
        self._folder = folder
        self._ranks = ranks
        self._attempt = 0
        self._sets: dict[int, tree.PersistentSet] = {}  # by gateway
        self._renewed_at: dict[int, float] = {}

    def take(self, stand: tree.Stand) -> None:
        """If no gateway renews any, or this agent dies, the ranks drop the sets by themselves."""
        ranks, now = self._ranks, monotonic()
        if not (board := ranks.board) or stand.attempt != ranks.attempt:
            return
        before = self._sets if stand.attempt == self._attempt else {}
        sets = {gateway: it for gateway, it in before.items() if now < self._renewed_at[gateway] + tree.STANDS_S}
        if stand.change and stand.change.questions:
            sets[stand.gateway] = stand.change
        elif stand.change:
            sets.pop(stand.gateway, None)
        self._attempt, self._sets, self._renewed_at[stand.gateway] = stand.attempt, sets, now
        board.floats[PERSISTENT_UNTIL] = now + tree.STANDS_S if sets else 0.0
        if sets != before:
            with contextlib.suppress(OSError):  # The gateway sees that no answers come, and asks for each step.
                persistent.write(self._folder, stand.attempt, board, sets)
            board.ints[CALLS] += 1
        if sets:
            ranks.note_followed()
        if stand.short:
            ranks.note_short()
