"""Sends up the snapshots of tracks that a node's ranks have left. A band is small enough for the event loop."""

from __future__ import annotations

import contextlib
from typing import Any

from livesteer.agent.frames import NodeFrames
from livesteer.model import bits
from livesteer.tracks import finals, snapshot
from livesteer.tracks.spill import Spill
from livesteer.wire import tree


def read_band(spill: Spill, frames: NodeFrames, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
    """It has only the snapshots that are of the step and the command that are asked for, if any are.

    A gateway waits a while for the other ranks, unless it reads an offered map, which may be of an earlier attempt.
    """
    shares, attempt, track, reader = [], args["attempt"], args["track"], args["reader"]
    if is_offered := reader in (snapshot.FINAL, snapshot.INTERIM):
        paths = finals.shares_of(spill.folders, (attempt, track, *[args["step"]] * (reader == snapshot.INTERIM)))
    else:
        ranks = bits.members(bits.unpack(frames.ranks))
        paths = {rank: snapshot.path_of(spill.memory, attempt, rank, track, reader) for rank in ranks}
    for rank, path in paths.items():
        with contextlib.suppress(FileNotFoundError):
            account, part, _ = snapshot.read(path)
            if args["step"] in (None, account.step) and args.get("index") in (None, account.index):
                shares.append((account, part, 1 << rank))
    band = snapshot.merged(shares, args) if shares else None
    return band, frames.ranks if is_offered else band[2] if band else b""


def offer_finals(spill: Spill, frames: NodeFrames, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
    finals.remove(spill.folders, [tuple(it) for it in args["stored"]])
    return finals.offers_in(spill.folders, tuple(args["after"])), frames.ranks


def tell_newest(spill: Spill, frames: NodeFrames, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
    return finals.newest_step(spill.folders, args["attempt"], args["track"]), frames.ranks
