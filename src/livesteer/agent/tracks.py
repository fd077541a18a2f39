"""Sends up the snapshots of tracks that a node's ranks have left. A band is small enough for the event loop."""

from __future__ import annotations

import contextlib
from pathlib import Path
from typing import Any

from livesteer.agent.frames import NodeFrames
from livesteer.model import bits
from livesteer.tracks import snapshot
from livesteer.wire import tree


def read_band(folder: Path, frames: NodeFrames, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
    """It speaks only for the ranks whose snapshots are of the step and the command that are asked for, if any are."""
    shares, ranks = [], 0
    for rank in bits.members(bits.unpack(frames.ranks)):
        path = snapshot.path_of(folder, ask.attempt, rank, args["track"], args["reader"])
        with contextlib.suppress(FileNotFoundError):
            account = (share := snapshot.read(path))[0]
            if args["step"] in (None, account.step) and args.get("index") in (None, account.index):
                shares.append(share)
                ranks |= 1 << rank
    return snapshot.merged(shares, args) if shares else None, bits.pack(ranks)
