"""The run's list of objects, and the keys by which queries name them."""

from __future__ import annotations

import math
from hashlib import blake2b
from operator import itemgetter
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec, name_in

FORMER_MAX, _FORMER_BYTES_MAX = 16, 128 << 10


class Held(Struct, frozen=True, array_like=True):
    """The monitors, and what a gateway needs to know of their older answers, which the agents may still hold."""

    orders: bytes
    former: tuple[bytes, ...] = ()  # declarations that are gone


class Catalogue(Struct, frozen=True, array_like=True):
    """The objects that exist on any rank. `revision` counts the times that the ranks have compared declarations.

    A rank lists what that comparison showed, and what it has declared itself since. So the newest revision is the
    whole list, whoever it is heard from, and a silent node hides nothing. What has been deleted since is named too,
    as another rank may have declared it again.
    """

    revision: int = 0
    objects: tuple[bytes, ...] = ()  # encoded ObjectSpecs
    deleted: tuple[bytes, ...] = ()
    step: int = -1  # the run had reached it, so a command for one of these must not apply earlier
    orders: tuple[int, bytes | Held] = (0, b"")  # a revision of the `Monitors`, and those encoded; see `held`

    @property
    def held(self) -> Held:
        return it if isinstance(it := self.orders[1], Held) else Held(it)

    def holding(self, former: tuple[bytes, ...]) -> Catalogue:
        """Most runs have no former declarations, and send only the monitors."""
        revision, encoded = self.orders[0], self.held.orders
        return replace(self, orders=(revision, Held(encoded, former) if former else encoded))


def newest(catalogues: list[Catalogue]) -> Catalogue:
    revision = max([it.revision for it in catalogues], default=0)
    objects = [spec for it in catalogues if it.revision == revision for spec in it.objects]
    deleted = [spec for it in catalogues if it.revision == revision for spec in it.deleted]
    step = max([it.step for it in catalogues], default=-1)
    orders = max([it.orders for it in catalogues], key=itemgetter(0), default=(0, b""))
    return Catalogue(revision, tuple(dict.fromkeys(objects)), tuple(dict.fromkeys(deleted)), step, orders).holding(
        tuple(dict.fromkeys([spec for it in catalogues for spec in it.held.former]))
    )


def with_former(catalogue: Catalogue, before: Catalogue) -> Catalogue:
    """Adds the newest declarations that have gone, by now or `before`, of objects that the monitors may name."""
    held, orders = before.held, catalogue.held.orders
    if not orders or not (gone := set(before.objects).difference(catalogue.objects)):
        return catalogue.holding(held.former)
    by_key: dict[str, bytes] = {}
    for data in (*[it for it in before.objects if it in gone], *held.former):
        if msgpack.encode((spec := msgpack.decode(data, type=ObjectSpec)).name) in orders:
            by_key.setdefault(query_key(spec), data)
    former = list(by_key.values())[:FORMER_MAX]
    while sum(map(len, former[1:])) > _FORMER_BYTES_MAX:
        former.pop()
    return catalogue.holding(tuple(former))


def query_key(spec: ObjectSpec) -> str:
    """Names all that a query's plan rests on.

    An object that is deleted and declared again in the same way keeps this key, so its queries go on being answered.
    One that is declared in another way gets another, so no plan is ever used on an object that it wasn't made for.
    Declarations that the ranks take for equal must get one key, or some ranks would seem not to have the object.
    """
    fields = {name: replace(field, writable=True) for name, field in spec.fields.items() if name not in spec.defined}
    basis = (
        replace(spec, incarnation=0, fields=fields, defined={}, params={}, views={}, commands={}),
        sorted([(name, param.unit) for name, param in spec.params.items()]),
    )
    basis = _canonical(msgpack.decode(msgpack.encode(basis)))
    for field in basis[0]["fields"].values():  # Keys are stored, so an option that isn't used must not change them.
        if field["ghosts"] is None:
            del field["ghosts"]
    return f"{spec.name}#{blake2b(msgpack.encode(basis, order='deterministic'), digest_size=6).hexdigest()}"


def check_key(wanted: str, key: str) -> None:
    """`wanted` is empty if any object of that name will do."""
    if wanted and wanted != key:
        raise BadRequest(f"{name_in(key)!r} has been declared in another way since this client looked it up")


def _canonical(value: Any) -> Any:
    """One form for numbers that are equal, as 0, 0.0 and -0.0 are, and one for all NaNs."""
    if isinstance(value, dict):
        return {key: _canonical(it) for key, it in value.items()}
    if isinstance(value, list):
        return list(map(_canonical, value))
    if isinstance(value, int | float):
        return math.nan if value != value else value + 0.0 if float(value) == value else value
    return value
