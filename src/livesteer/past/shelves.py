"""The versions of a store's notes, held so that gateways can compare them however many maps the tracks have kept.

The notes of an interim map (gateway/track_store.py) stand on a shelf with those of its neighbours. A shelf has a
digest, and is sent and compared note by note only where the digests differ. All other notes are loose.

One loose note, `DROPPED_MAPS`, has the version up to which the store's limit has dropped the shelved ones. So a map
that is dropped leaves no name behind, and no other gateway brings it back.
"""

from __future__ import annotations

import hashlib
import re
from collections.abc import Iterator, MutableMapping
from itertools import islice

from msgspec.structs import replace

from livesteer.wire import codec
from livesteer.wire.past import Holdings, Shelf, Version

DROPPED_MAPS = "dropped-maps"
SHELF_MULTIPLES = 512
SENT_MAX = 32  # of the shelves whose notes are in one message

_NONE_DROPPED = 0, -1
_EMPTY = Shelf(0, {})
_INTERIM = re.compile(r"(?:map|part)/(\d+\.\d+)\.(-?\d+)[/~]")


def shelf_of(name: str) -> str:
    """It is empty for a loose note."""
    found = _INTERIM.match(name)
    return f"{found[1]}.{int(found[2]) // SHELF_MULTIPLES}" if found else ""


def attempts_in(held: Holdings) -> set[int]:
    """Of its notes. A shelf has only one attempt's."""
    firsts = [next(iter(it.notes.values())) for it in held.shelves.values()]
    return {attempt for attempt, _ in (*held.notes.values(), *firsts)}


def lacking_notes(ours: Holdings, theirs: Holdings) -> Iterator[tuple[str, Version]]:
    """The loose ones come first, since they say what has been dropped."""
    dropped = ours.notes.get(DROPPED_MAPS, _NONE_DROPPED)
    differing = [it.notes for key, it in theirs.shelves.items() if it.digest != ours.shelves.get(key, _EMPTY).digest]
    for notes in (theirs.notes, *differing):
        for name, version in notes.items():
            shelf = shelf_of(name)
            own = (ours.shelves.get(shelf, _EMPTY).notes if shelf else ours.notes).get(name)
            if (own is None or version > own) and not (shelf and version <= dropped):
                yield name, version


def abridged(held: Holdings, known: list[int]) -> Holdings:
    """For a gateway that knows the shelves with those digests. Only a few of the others keep their notes."""
    digests = set(known)
    sent = dict(islice(((key, it) for key, it in held.shelves.items() if it.digest not in digests), SENT_MAX))
    return replace(held, shelves={key: Shelf(it.digest, {}) for key, it in held.shelves.items()} | sent)


class Versions(MutableMapping[str, Version]):
    """Of one store's notes, by name."""

    def __init__(self) -> None:
        self.loose: dict[str, Version] = {}
        self._by_shelf = {"": self.loose}
        self._changed: set[str] = set()  # These shelves, since `_shown` was made.
        self._shown: tuple[dict[str, Version], dict[str, Shelf]] = {}, {}

    def __getitem__(self, name: str) -> Version:
        return self._by_shelf[shelf_of(name)][name]

    def __setitem__(self, name: str, version: Version) -> None:
        self._changed.add(shelf := shelf_of(name))
        self._by_shelf.setdefault(shelf, {})[name] = version

    def __delitem__(self, name: str) -> None:
        self._changed.add(shelf := shelf_of(name))
        del self._by_shelf[shelf][name]
        if shelf and not self._by_shelf[shelf]:
            del self._by_shelf[shelf]

    def __iter__(self) -> Iterator[str]:
        return (name for notes in self._by_shelf.values() for name in notes)

    def __len__(self) -> int:
        return sum(map(len, self._by_shelf.values()))

    def is_news(self, name: str, version: Version) -> bool:
        if shelf_of(name) and version <= self.loose.get(DROPPED_MAPS, _NONE_DROPPED):
            return False
        return name not in self or version > self[name]

    def shelved_up_to(self, version: Version) -> list[str]:
        return [name for key, notes in self._by_shelf.items() if key for name, it in notes.items() if it <= version]

    def shown(self) -> tuple[dict[str, Version], dict[str, Shelf]]:
        """The loose notes and the shelves, as copies that never change."""
        if changed := self._changed:
            loose, shelves = self._shown
            shelves = {key: it for key, it in shelves.items() if key not in changed}
            shelves |= {key: _shelf(self._by_shelf[key]) for key in sorted(changed) if key and key in self._by_shelf}
            self._shown, self._changed = (dict(self.loose) if "" in changed else loose, shelves), set()
        return self._shown


def _shelf(notes: dict[str, Version]) -> Shelf:
    digest = hashlib.blake2b(codec.encode(sorted(notes.items())), digest_size=8).digest()
    return Shelf(int.from_bytes(digest), dict(notes))
