"""Declarations: the objects that a simulation offers, with their fields, views and commands."""

from __future__ import annotations

from typing import Any, Literal

import msgspec
from msgspec import Struct, msgpack

from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.kinds import TRAITS, Kind, Traits

ParamType = Literal["float", "int", "bool", "str", "region", "point", "array", "shape", "field", "features"]
ByAxis = int | tuple[int, ...]  # one number, or where axes differ one for each, x first
Ratio = int | tuple[ByAxis, ...]  # one number, or where levels or axes differ an entry for each level above 0
Coordinates = tuple[tuple[float, ...], ...]  # for each axis, x first


class Param(Struct, frozen=True):
    """One typed parameter of a command, a view or a parameters object. `type` is filled in when declared."""

    default: Any = None
    unit: str = ""
    low: float | None = None
    high: float | None = None
    doc: str = ""
    choices: tuple[str, ...] = ()
    type: ParamType | None = None
    required: bool = False
    nullable: bool = False
    max_bytes: int | None = None  # of a text, in UTF-8
    max_items: int | None = None  # of an array, a point or a region's bounds
    expression: bool = False  # of a built-in view's field: an expression may stand in its place


class Field(Struct, frozen=True):
    """One field of a mesh or point set.

    A `static` field seldom changes, so kept steps share one copy of it. A derived field is never stored:
    `derive` is an expression of other fields, or the import path of an elementwise function of those in `inputs`.
    `low` and `high` bound what commands may write, and `effects` says what such a write invalidates.
    `writable=True` says that a write to the bound array reaches the solver, and so lets clients write. If it is not
    given, they may write only to a field that has `low`, `high`, `effects` or a setter.
    """

    unit: str = ""
    dtype: str = "float64"
    static: bool = False
    writable: bool | None = None
    low: float | None = None
    high: float | None = None
    derive: str | None = None
    inputs: tuple[str, ...] = ()
    effects: tuple[str, ...] = ()
    doc: str = ""
    association: str = "element"  # What each value belongs to: a cell or point, or with "vertex" a vertex.
    valid: str = ""  # In a mesh of boxes, a field that is 0 where this one has no value, as on land.
    components: int = 0  # A point set's vector has so many. Answers with no point then have its shape too.
    ghosts: ByAxis | None = None  # The ghost cells on each side of its patches, if they differ from the mesh's.

    @property
    def takes_writes(self) -> bool:
        """Nothing can tell the solver's own array from a copy that it keeps, so it must itself have asked for them."""
        has_asked = self.low is not None or self.high is not None or bool(self.effects)
        return self.derive is None and (has_asked if self.writable is None else bool(self.writable))

    @property
    def expression(self) -> str | None:
        return None if self.inputs else self.derive


class CommandSpec(Struct, frozen=True):
    params: dict[str, Param]
    effects: tuple[str, ...] = ()
    checked: bool = False
    builtin: bool = msgspec.field(default=False, name="stock")
    doc: str = ""
    cost_s: float | None = None  # The solver says that one call takes so long, with its reactions.
    queued: bool = False  # True if it has a check and no handler, so that its calls are handed to the solver.


class ViewSpec(Struct, frozen=True):
    path: str
    params: dict[str, Param] = {}
    doc: str = ""


class ObjectSpec(Struct, frozen=True):
    """An object's whole declaration, the same on every rank that has the object."""

    name: str
    kind: Kind
    incarnation: int = 0  # how often the name had been deleted before
    domain: tuple[float, ...] = ()  # low corner, then high corner, x first
    cells: tuple[int, ...] = ()  # across the domain at level 0, x first
    levels: int = 1
    ratio: Ratio = 2
    ghosts: ByAxis = 0
    nested: bool = False  # False: patches tile the domain. True: they overlap, and the finest wins.
    fields: dict[str, Field] = {}
    params: dict[str, Param] = {}  # of a parameters object
    effects: tuple[str, ...] = ()  # of setting one of them
    regions: dict[str, Any] = {}  # named regions, in wire form
    views: dict[str, ViewSpec] = {}
    commands: dict[str, CommandSpec] = {}
    crs: str = ""  # the coordinate reference system of x and y, in any form that PROJ reads
    unit: str = ""  # of the coordinates
    time_unit: str = ""  # of the model time
    ids: bool = True  # of a point set: whether an id names the same point for the whole run
    defined: dict[str, bytes] = {}  # the programs of the fields that clients have defined; ranks know none of them
    coordset: Coordinates = ()  # if any axis is stretched: the edges of level 0, or none along an even axis
    centres: Coordinates = ()  # likewise its centres, or none where they are midway
    is_row: bool = False  # It was declared in 1-D, and is held as one row of cells, a unit wide.

    @property
    def key(self) -> str:
        """Names this incarnation, so that a request never reaches a later object of the same name."""
        return f"{self.name}#{self.incarnation}"

    @property
    def traits(self) -> Traits:
        return TRAITS[self.kind]

    @property
    def dim(self) -> int:
        return len(self.domain) // 2

    @property
    def axes(self) -> int:
        """How many the solver declared."""
        return self.dim - self.is_row

    def ghosts_of(self, field: str) -> tuple[int, ...]:
        """The ghost cells on each side of a stored field's patches, x first. Only a mesh of boxes has any."""
        ghosts = self.ghosts if (own := self.fields[field].ghosts) is None else own
        return (ghosts,) * len(self.cells) if isinstance(ghosts, int) else ghosts

    def check_incarnation(self, wanted: int | None) -> None:
        if wanted is not None and wanted != self.incarnation:
            raise BadRequest(f"{self.name!r} has been deleted and made again since this client looked it up")


def name_in(key: str) -> str:
    """The object's name, from its `ObjectSpec.key`."""
    return key.rpartition("#")[0]


def as_decoded(spec: ObjectSpec) -> ObjectSpec:
    """The declaration as other processes will read it, with no NumPy values. Raises UsageError if they couldn't."""
    try:
        data = msgpack.encode(spec, enc_hook=lambda value: value.tolist())
        return msgpack.decode(data, type=ObjectSpec, strict=False)
    except (AttributeError, TypeError, ValueError, OverflowError, RecursionError) as error:
        raise UsageError(f"the declaration of {spec.name!r} has a value of the wrong type: {error}") from error
