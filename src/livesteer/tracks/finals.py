"""The final maps that ranks have let go of. Each stays on its node, even after a resume, until a gateway has stored it.

Ranks hold only the last few tracks that were forgotten, and never wait for a gateway. So a rank leaves a snapshot of
any older one, labelled with its order. Its agent offers those to the gateways, and removes the ones that they ack.
An agent that holds an earlier attempt's says so (`tree.Offers`), and is then asked even if a resume has left it out.
Interim maps take the same way, and are told from final ones by their `step`.

Each share is in one of the node's `folders`: shared memory, or the disk (tracks/spill.py).
"""

from __future__ import annotations

import contextlib
import os
import shutil
from collections import ChainMap
from itertools import islice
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
NEWEST = f"{__name__}:Newest"
PAGE_MAX = 2048  # of the interim maps in one answer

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


def remove(folders: list[Path], keys: list[Key]) -> None:
    """With the empty folders of earlier maps, which no rank has had room for."""
    for folder in folders if keys else ():
        files, newest = files_in(folder), {key[:2]: key for key in sorted(keys)}
        for key in keys:
            for path in files.get(key, {}).values():
                path.unlink(missing_ok=True)
            shutil.rmtree(interim_folder(folder, key), ignore_errors=True)
        for key in [it for it in _interim_keys([folder]) if it < newest.get(it[:2], ())]:
            with contextlib.suppress(OSError):
                interim_folder(folder, key).rmdir()


def unlink(share: Path) -> None:
    share.unlink(missing_ok=True)
    if share.parent.parent.name == interim.FOLDER:
        with contextlib.suppress(OSError):  # Another rank's share is still there.
            share.parent.rmdir()


def offers_in(folders: list[Path], after: Key) -> list[Offer]:
    """All final maps, and a page of the interim ones.

    The newest is looked at first. So if a map is whole, no earlier one lacks a share that a rank was about to leave.
    """
    later = [it for it in sorted(_interim_keys(folders), key=in_order) if in_order(it) > in_order(after)]
    page = list(islice((it for it in later if shares_of(folders, it)), PAGE_MAX))
    offers = []
    for paths in [*_finals_in(folders).values(), *[shares_of(folders, it) for it in reversed(page)]]:
        with contextlib.suppress(FileNotFoundError, StopIteration):
            offer = codec.decoder(Offer).decode(snapshot.read(next(iter(paths.values())))[2])
            offers.append(replace(offer, ranks=bits.pack(bits.of(paths))))
    return offers


def in_order(key: Key) -> Key:
    """Sorts interim maps by attempt and step."""
    return key and (key[0], key[2], key[1])


def newest_step(folders: list[Path], attempt: int, track: int) -> int:
    """Of that track's interim maps, or -1. One that has found no room counts too."""
    return max([key[2] for key in _interim_keys(folders) if key[:2] == (attempt, track)], default=-1)


def attempts_in(folders: list[Path]) -> set[int]:
    """Those of which the node holds a map."""
    return {key[0] for key in (*_finals_in(folders), *_interim_keys(folders))}


def shares_of(folders: list[Path], key: Key) -> dict[int, Path]:
    """One map's files, by rank."""
    if len(key) == 2:
        return _finals_in(folders).get(key, {})
    places = [interim_folder(it, key) for it in folders]
    return {int(it): place / it for place in places for it in _names(place) if it.isdigit()}


def all_shares(folder: Path) -> list[Path]:
    maps = [*files_in(folder).values(), *[shares_of([folder], it) for it in _interim_keys([folder])]]
    return [path for paths in maps for path in paths.values()]


def _finals_in(folders: list[Path]) -> dict[Key, dict[int, Path]]:
    found = [files_in(it) for it in folders]
    return {key: dict(ChainMap(*[it.get(key, {}) for it in found])) for key in set[Key]().union(*found)}


def interim_folder(folder: Path, key: Key) -> Path:
    return folder / interim.FOLDER / "_".join(map(str, key))


def _interim_keys(folders: list[Path]) -> set[Key]:
    return {tuple(map(int, name.split("_"))) for it in folders for name in _names(it / interim.FOLDER)}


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
    """Tells agents which maps are `stored`. Its value is a list of the `Offer`s that are left.

    It has every final map, and then the first `PAGE_MAX` interim ones that come `after` a key.
    """

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        merged: dict[Key, Offer] = {}
        for it in convert([it for partial in partials for it in partial], list[Offer]):
            ranks = bits.unpack(merged.get(it.key, it).ranks) | bits.unpack(it.ranks)
            merged[it.key] = replace(it, ranks=bits.pack(ranks))
        page = sorted([it for it in merged if merged[it].step is not None], key=in_order)[:PAGE_MAX]
        return [merged[it] for it in (*sorted([it for it in merged if merged[it].step is None]), *page)]


class Newest(View):
    """Asks agents for the last step at which a `track` of an `attempt` was due to leave an interim map, or -1."""

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return max(partials)
