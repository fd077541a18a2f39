"""The final maps that ranks have let go of. Each stays on its node, even after a resume, until a gateway has stored it.

Ranks hold only the last few tracks that were forgotten, and never wait for a gateway. So a rank leaves a snapshot of
any older one, labelled with its order. Its agent offers those to the gateways, and removes the ones that they ack.
An agent that holds an earlier attempt's says so (`tree.Offers`), and is then asked even if a resume has left it out.
Interim maps take the same way, and are told from final ones by their `step`.
"""

from __future__ import annotations

import contextlib
import os
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from msgspec import Struct, convert
from msgspec.structs import replace

from livesteer.frames.folder import FINAL_PREFIX
from livesteer.model import bits
from livesteer.model.monitors import Monitor
from livesteer.model.view import View
from livesteer.tracks import interim, snapshot
from livesteer.wire import codec

OFFERS = f"{__name__}:Offers"
KEPT_MAX = 64  # tracks on one node. The gateways store no more than that either.

Key = tuple[int, ...]  # an attempt and a track, and then an interim map's step


class Offer(Struct, frozen=True):
    attempt: int
    order: Monitor
    size: int  # The attempt had so many ranks.
    ranks: bytes = b""  # These have left their shares.
    step: int | None = None  # of an interim map

    @property
    def is_whole(self) -> bool:
        return bits.unpack(self.ranks).bit_count() == self.size

    @property
    def key(self) -> Key:
        return (self.attempt, self.order.index) + (() if self.step is None else (self.step,))


def make_room(folder: Path) -> None:
    remove(folder, sorted(files_in(folder))[:-KEPT_MAX])


def remove(folder: Path, keys: Iterable[Key]) -> None:
    files = files_in(folder)
    for key in map(tuple, keys):
        for path in files.get(key, {}).values():
            path.unlink(missing_ok=True)
        shutil.rmtree(interim_folder(folder, key), ignore_errors=True)


def offers_in(folder: Path) -> list[Offer]:
    offers = []
    for paths in filter(None, [*files_in(folder).values(), *[shares_of(folder, it) for it in _interim_keys(folder)]]):
        with contextlib.suppress(FileNotFoundError):
            offer = codec.decoder(Offer).decode(snapshot.read(next(iter(paths.values())))[2])
            offers.append(replace(offer, ranks=bits.pack(bits.of(paths))))
    return offers


def attempts_in(folder: Path) -> set[int]:
    """Those of which the node holds a map."""
    return {key[0] for key in (*files_in(folder), *_interim_keys(folder))}


def shares_of(folder: Path, key: Key) -> dict[int, Path]:
    """One map's files, by rank."""
    own = interim_folder(folder, key)
    return files_in(folder).get(key, {}) if len(key) == 2 else {int(it): own / it for it in _names(own) if it.isdigit()}


def interim_folder(folder: Path, key: Key) -> Path:
    return folder / interim.FOLDER / "_".join(map(str, key))


def _interim_keys(folder: Path) -> list[Key]:
    return [tuple(map(int, name.split("_"))) for name in _names(folder / interim.FOLDER)]


def _names(folder: Path) -> list[str]:
    with contextlib.suppress(FileNotFoundError):
        return os.listdir(folder)
    return []


def files_in(folder: Path) -> dict[Key, dict[int, Path]]:
    """The final maps' files, by attempt and track, and then by rank."""
    files: dict[Key, dict[int, Path]] = {}
    for path in folder.glob(f"{FINAL_PREFIX}*"):
        attempt, rank, track = map(int, path.name.split("-")[1:])
        files.setdefault((attempt, track), {})[rank] = path
    return files


class Offers(View):
    """Tells agents which maps are `stored`. Its value is a list of the `Offer`s that are left."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        merged: dict[Key, Offer] = {}
        for it in convert([it for partial in partials for it in partial], list[Offer]):
            ranks = bits.unpack(merged.get(it.key, it).ranks) | bits.unpack(it.ranks)
            merged[it.key] = replace(it, ranks=bits.pack(ranks))
        return [merged[it] for it in sorted(merged)]
