"""The final maps that ranks have let go of. Each stays on its node, even after a resume, until a gateway has stored it.

Ranks hold only the last few tracks that were forgotten, and never wait for a gateway. So a rank leaves a snapshot of
any older one, labelled with its order. Its agent offers those to the gateways, and removes the ones that they ack.
An agent that holds an earlier attempt's says so (`tree.Offers`), and is then asked even if a resume has left it out.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec import Struct, convert
from msgspec.structs import replace

from livesteer.frames.folder import FINAL_PREFIX
from livesteer.model import bits
from livesteer.model.monitors import Monitor
from livesteer.model.view import View
from livesteer.tracks import snapshot
from livesteer.wire import codec

OFFERS = f"{__name__}:Offers"
KEPT_MAX = 64  # tracks on one node. The gateways store no more than that either.


class Offer(Struct, frozen=True):
    attempt: int
    order: Monitor
    size: int  # The attempt had so many ranks.
    ranks: bytes = b""  # These have left their shares.

    @property
    def key(self) -> tuple[int, int]:
        return self.attempt, self.order.index


def make_room(folder: Path) -> None:
    remove(folder, sorted(files_in(folder))[:-KEPT_MAX])


def remove(folder: Path, keys: Iterable[tuple[int, int]]) -> None:
    files = files_in(folder)
    for path in [it for attempt, track in keys for it in files.get((attempt, track), {}).values()]:
        path.unlink(missing_ok=True)


def offers_in(folder: Path) -> list[Offer]:
    offers = []
    for paths in files_in(folder).values():
        with contextlib.suppress(FileNotFoundError):
            offer = codec.decoder(Offer).decode(snapshot.read(next(iter(paths.values())))[2])
            offers.append(replace(offer, ranks=bits.pack(bits.of(paths))))
    return offers


def files_in(folder: Path) -> dict[tuple[int, int], dict[int, Path]]:
    """By attempt and track, and then by rank."""
    files: dict[tuple[int, int], dict[int, Path]] = {}
    for path in folder.glob(f"{FINAL_PREFIX}*"):
        attempt, rank, track = map(int, path.name.split("-")[1:])
        files.setdefault((attempt, track), {})[rank] = path
    return files


class Offers(View):
    """Tells agents which maps are `stored`. Its value is a list of the `Offer`s that are left."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        merged: dict[tuple[int, int], Offer] = {}
        for it in convert([it for partial in partials for it in partial], list[Offer]):
            ranks = bits.unpack(merged.get(it.key, it).ranks) | bits.unpack(it.ranks)
            merged[it.key] = replace(it, ranks=bits.pack(ranks))
        return [merged[it] for it in sorted(merged)]
