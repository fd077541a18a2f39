"""The run's list of objects, and the keys by which queries name them."""

from __future__ import annotations

from hashlib import blake2b

from msgspec import Struct, msgpack
from msgspec.structs import replace

from livesteer.model.spec import ObjectSpec


class Catalogue(Struct, frozen=True, array_like=True):
    """The objects that exist on any rank. `revision` counts the times that the ranks have compared declarations.

    A rank lists what that comparison showed, and what it has declared itself since. So the newest revision is the
    whole list, whoever it is heard from, and a silent node hides nothing.
    """

    revision: int = 0
    objects: tuple[bytes, ...] = ()  # encoded ObjectSpecs


def newest(catalogues: list[Catalogue]) -> Catalogue:
    revision = max([it.revision for it in catalogues], default=0)
    objects = [spec for it in catalogues if it.revision == revision for spec in it.objects]
    return Catalogue(revision, tuple(dict.fromkeys(objects)))


def query_key(spec: ObjectSpec) -> str:
    """Names all that a query's plan rests on.

    An object that is deleted and declared again in the same way keeps this key, so its queries go on being answered.
    One that is declared in another way gets another, so no plan is ever used on an object that it wasn't made for.
    """
    basis = replace(spec, incarnation=0, params={}, views={}, commands={}), list(spec.params)
    return f"{spec.name}#{blake2b(msgpack.encode(basis, order='deterministic'), digest_size=6).hexdigest()}"
