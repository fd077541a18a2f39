"""Checks what a simulation declares: on each rank as it is declared, and between ranks at the next ballot."""

from __future__ import annotations

import math
import operator
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pkgutil import resolve_name
from typing import Any, Protocol

import msgspec
import numpy as np

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.expressions import program_of
from livesteer.model.grid import grid_of
from livesteer.model.kinds import Kind
from livesteer.model.params import across_row
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.staggering import staggers
from livesteer.rank.collectives.comm import Communicator, from_first
from livesteer.rank.objects.geometry import checked_ghosts

_ABSENT = object()
_IMPORT_PATH = re.compile(r"[\w.]+:[\w.]+")


class Comparable(Protocol):
    spec: ObjectSpec
    compared: bool

    def allow_writes(self, field: str) -> None: ...


@contextmanager
def declaring(what: str) -> Iterator[None]:
    """Whatever goes wrong with a modeller's arguments in here is a UsageError that says what they were for."""
    try:
        yield
    except (UsageError, AttributeError, TypeError, ValueError, OverflowError) as error:
        raise UsageError(f"cannot declare {what}: {error}") from error


def spatial_spec(
    name: str,
    kind: Kind,
    domain: Sequence[float],
    fields: Mapping[str, str | Field],
    regions: Mapping[str, Any] | None,
    crs: Any = None,
    **mesh: Any,
) -> ObjectSpec:
    box = tuple(map(float, domain))
    dim = len(box) // 2
    if len(box) not in (4, 6) or not all(math.isfinite(b - a) and a < b for a, b in zip(box, box[dim:], strict=False)):
        raise UsageError(f"the domain of {name} must be a low corner then a high one, in 2-D or 3-D, not {box}")
    declared = {key: Field(field) if isinstance(field, str) else field for key, field in fields.items()}
    spec = ObjectSpec(name, kind, domain=box, fields=declared, crs=_crs_text(crs), **mesh)
    if spec.is_row and spec.crs:
        raise UsageError("a 1-D mesh lies on no map, so it takes no crs")
    for key, field in declared.items():
        if not key or not isinstance(field, Field):
            raise UsageError(f"the field {key!r} of {name} needs a name, and a unit or a livesteer.Field")
    for key, field in declared.items():
        _check_place(spec, key, field)
    drawn = {key: across_row(region) if spec.is_row else region for key, region in (regions or {}).items()}
    named = {key: Region.parse(region, repair=False).to_wire() for key, region in drawn.items()}
    return msgspec.structs.replace(spec, fields={key: _checked_field(spec, key) for key in declared}, regions=named)


def _check_place(spec: ObjectSpec, key: str, field: Field) -> None:
    allowed = staggers(spec.axes) if spec.traits.boxes else spec.traits.associations
    if field.association not in allowed:
        raise UsageError(f"the association of {key!r} must be {' or '.join(allowed)}, not {field.association!r}")
    if not field.valid:
        return
    if not spec.traits.boxes or field.derive:
        raise UsageError(f"only a stored field of a mesh of boxes takes `valid`, and {key!r} is not one")
    mask = spec.fields.get(field.valid)
    if not mask or mask.derive or mask.valid or mask.association != field.association:
        raise UsageError(
            f"`valid` of {key!r} must name a stored field with association={field.association!r} and no `valid` of its "
            f"own, and {field.valid!r} is not one"
        )


def _crs_text(crs: Any) -> str:
    """Only gateways and clients interpret it, so that no rank needs PROJ."""
    if crs is None or isinstance(crs, str):
        return crs or ""
    if isinstance(crs, int | np.integer):
        return f"EPSG:{crs}"
    if not hasattr(crs, "to_wkt"):
        raise UsageError(f"crs must be text such as 'EPSG:27700', an EPSG number or a pyproj.CRS, not {crs!r:.100}")
    return str(crs.to_wkt())


def _checked_field(spec: ObjectSpec, key: str) -> Field:
    fields, field, what = spec.fields, spec.fields[key], f"the field {key!r} of {spec.name}"
    try:
        dtype = np.dtype(field.dtype)
    except TypeError as error:
        raise UsageError(f"{what} needs a NumPy dtype, not {field.dtype!r}") from error
    if dtype.kind not in "fiub" or not dtype.isnative:
        raise UsageError(f"{what} must hold real numbers or booleans in this machine's byte order, not {dtype}")
    if field.components and (spec.kind != "points" or field.derive or operator.index(field.components) < 0):
        raise UsageError(f"{what} can't have {field.components} components; only a point set's stored field has any")
    if field.ghosts is not None:
        if not spec.traits.boxes or field.derive:
            raise UsageError(f"only a stored field of a mesh of boxes takes `ghosts`, and {key!r} is not one")
        field = msgspec.structs.replace(field, ghosts=checked_ghosts(field.ghosts, spec.axes))
    if field.expression and not _IMPORT_PATH.fullmatch(field.expression):
        earlier = list(fields)[: list(fields).index(key)]
        known = {at: it for at, it in fields.items() if at in earlier or not it.derive}
        try:
            program_of(msgspec.structs.replace(spec, fields=known), field.expression)
        except BadRequest as error:
            raise UsageError(f"{what} needs an expression of stored fields and earlier ones: {error}") from None
    elif field.derive:
        if not (field.inputs and all(it in fields and not fields[it].derive for it in field.inputs)):
            raise UsageError(f"{what} is derived, and needs stored fields as its inputs")
        check_importable(field.derive, what)
    return msgspec.structs.replace(field, dtype=dtype.name, writable=field.takes_writes or field.writable)


def model_time(time: Any) -> float:
    """NumPy's dates and durations would convert too, but to counts of whatever unit they happen to have."""
    if not isinstance(time, str | bytes) and getattr(getattr(time, "dtype", None), "kind", "") not in ("M", "m"):
        with suppress(TypeError, ValueError, OverflowError):
            return float(time)
    raise UsageError(
        f"the model time must be a number, not {brief(time)}; for a date, give the seconds since the run's start"
    )


def check_importable(path: str, what: str) -> None:
    """Agents import views and derived fields by name, and they have a `__main__` of their own."""
    if not isinstance(path, str) or path.startswith("__main__"):
        raise UsageError(f"{what} must be in a module that agents can import, named as 'module:name', not {path!r}")
    try:
        found = resolve_name(path)
    except (ImportError, AttributeError, ValueError) as error:
        raise UsageError(f"cannot load {path!r} for {what}: {error}; name it as 'module:name'") from error
    if not callable(found):
        raise UsageError(f"{path!r} can't be called, so it won't do for {what}; name it as 'module:name'")


def check_layout(spec: ObjectSpec, layout: Layout, corners: Sequence[Any]) -> None:
    level, lo, hi = layout.level, layout.lo, layout.hi
    if any(np.any(np.asarray(corner) % 1) for corner in corners):
        raise UsageError(f"the corners of patches of {spec.name} are counted in whole cells, not in model units")
    cells = np.array(spec.cells) * grid_of(spec).refinement[level.clip(0, spec.levels - 1)]
    for wrong, problem in (
        ((level < 0) | (level >= spec.levels), f"is not on one of the {spec.levels} declared levels"),
        ((hi <= lo).any(1), "is empty: hi is exclusive"),
        (((lo < 0) | (hi > cells)).any(1), f"reaches outside the domain's {spec.cells} cells at level 0, x first"),
        (layout.row < 0, "has a negative row"),
    ):
        if wrong.any():
            at = wrong.argmax()
            box = f"from {lo[at].tolist()} to {hi[at].tolist()} at level {level[at]}"
            raise UsageError(f"the patch of {spec.name} {box} {problem}")


def compare(comm: Communicator, objects: Iterable[Comparable]) -> list[dict[str, Any]]:
    """Raise UsageError on all ranks if two declare an object differently. Collective.

    Returns the declarations that were shown, as plain data.

    An object may be on some ranks only. Each round, the first rank with declarations that are not yet compared shows
    them to the others, so it takes one round unless ranks hold different objects.
    """
    own, problem, declared = {it.spec.name: it for it in objects}, None, []
    while True:
        news = [it.spec for it in own.values() if not it.compared]
        shown = from_first(comm, msgspec.msgpack.encode(news) if news else None)
        if shown is None:
            break
        for encoded in map(bytes, msgspec.msgpack.decode(shown[1], type=list[msgspec.Raw])):
            declared.append(theirs := msgspec.msgpack.decode(encoded))
            if it := own.get(theirs["name"]):
                it.compared = True
                if problem or msgspec.msgpack.encode(it.spec) == encoded or not _share_setters(it, theirs):
                    continue
                ours = msgspec.msgpack.decode(msgspec.msgpack.encode(it.spec))
                if found := _difference(theirs, ours, shown[0], comm.rank):
                    problem = f"ranks declare {it.spec.name!r} differently: {found}".encode()
    if told := from_first(comm, problem):
        raise UsageError(f"{told[1].decode()}. Declare it alike, between the same two boundaries, wherever it exists")
    return declared


def _share_setters(own: Comparable, theirs: dict[str, Any]) -> bool:
    """One rank's setter makes a field writable on all. False if this rank has yet to show one, in a later round."""
    shown = {name: field["writable"] for name, field in theirs["fields"].items() if not field["derive"]}
    for name, field in own.spec.fields.items():
        if shown.get(name):
            own.allow_writes(name)
        elif field.writable and not field.derive and shown.get(name, False) is None:
            own.compared = False
    return own.compared


def _may_be_widened(*params: dict[str, Any]) -> bool:
    """A rank that assigns a fraction makes an int parameter a float, and another may not have done so yet."""
    return all([it.get("type") in ("int", "float") and not isinstance(it.get("default"), float) for it in params])


def _difference(theirs: Any, ours: Any, their_rank: int, our_rank: int, path: str = "") -> str | None:
    if theirs is _ABSENT or ours is _ABSENT:
        has, lacks = (our_rank, their_rank) if theirs is _ABSENT else (their_rank, our_rank)
        return f"rank {has} has {path}, and rank {lacks} does not"
    if isinstance(theirs, dict) and isinstance(ours, dict):
        if path.startswith(("params.", "commands.set.params.")) and _may_be_widened(theirs, ours):
            ours = ours | {"type": theirs["type"]}
        for key in theirs | ours:
            pair = theirs.get(key, _ABSENT), ours.get(key, _ABSENT)
            if found := _difference(*pair, their_rank, our_rank, f"{path}.{key}" if path else key):
                return found
        return None
    if theirs == ours or repr(theirs) == repr(ours):  # the second is for NaN
        return None
    return f"{path} is {theirs!r:.200} on rank {their_rank}, and {ours!r:.200} on rank {our_rank}"
