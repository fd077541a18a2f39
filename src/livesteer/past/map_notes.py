"""The names of the notes that hold tracks' maps, which gateway/track_store.py describes."""

from __future__ import annotations

from msgspec.structs import replace

from livesteer.past.store import Store
from livesteer.wire.past import Parcel

SHEET, MAP, PART = "sheet/", "map/", "part/"


def key_in(name: str) -> str:
    return name.split("/")[1]


def parts_of(store: Store, head: str) -> list[str]:
    """Of any version."""
    return list(store.filled_notes(f"{PART}{key_in(head)}/"))


def put_back(earlier: Store, store: Store) -> None:
    """Give a backup the maps that the earlier one has, and that the run has since dropped or written over.

    A newer note has taken each one's name, so it gets a key of its own. A track's newer copy supersedes its older one.
    """
    before, now = earlier.versions, store.versions
    for head in [*earlier.filled_notes(MAP), *earlier.filled_notes(SHEET).keys() - store.filled_notes(SHEET).keys()]:
        names = [head, *[it for it in parts_of(earlier, head) if before[it] == before[head]]]
        if any([now.get(it) != before[it] for it in names]):
            old, new = f"/{key_in(head)}/", f"/{key_in(head)}~{before[head][1]}/"
            notes = [replace(it, name=it.name.replace(old, new, 1)) for it in map(earlier.note, names) if it]
            store.take(Parcel(notes=notes))
