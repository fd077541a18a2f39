"""What all the built-in views' plans for one mesh share. A gateway works it out once for each declaration.

Most arguments are plain: a field's name, a box, a few numbers. So each view's parameters are also made into a type,
and one call checks and converts whatever fits that. It takes only what `params.check` would take, and gives the same.
All else goes to `check`, which knows the other forms and says what is wrong.
"""

from __future__ import annotations

import sys
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, ValidationError, convert
from msgspec.structs import asdict

from livesteer.model.coordinates import COORDINATE_MAX
from livesteer.model.expressions import may_round, resolve
from livesteer.model.grid import Grid, geometry_of, grid_of
from livesteer.model.outlines import is_nested
from livesteer.model.params import SAMPLES_MAX, check, check_box
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import View
from livesteer.model.walls import reaching_last_faces
from livesteer.views import formats

_KEPT_MAX = 256
_COORDINATE = Annotated[float, Meta(ge=-COORDINATE_MAX, le=COORDINATE_MAX)]
_SIDE = Annotated[int, Meta(ge=1, le=int(SAMPLES_MAX**0.5))]
_kept: dict[int, Basis] = {}  # by the identity of a declaration, which each keeps alive


class Reading(msgspec.Struct, frozen=True):
    """How a field or an expression is sampled."""

    name: bytes  # its encoded source
    kind: int  # how its samples travel
    unit: str
    flags: int  # of a question about it
    grid: Grid  # in whose cells that question counts


class _Fields(dict[str, Reading]):
    def __init__(self, spec: ObjectSpec) -> None:
        self._spec = spec

    def __missing__(self, text: str) -> Reading:
        formula = resolve(self._spec, text)
        flags = formula.halved << formats.HALVED_AT | formats.WITH_BLANKS * bool(formula.masks)
        flags |= formats.MAY_ROUND * may_round(self._spec, text)
        grid = grid_of(self._spec).halved(formula.halved)
        found = Reading(formula.encoded, formats.kind_of(formula.field), formula.field.unit, flags, grid)
        return self.setdefault(text, found) if text in self._spec.fields else found


class Basis:
    __slots__ = ("_plain", "dim", "fields", "geometry", "grid", "in_cells", "nested", "spec")

    def __init__(self, spec: ObjectSpec) -> None:
        self.spec, self.dim, self.grid = spec, spec.dim, grid_of(spec)
        self.nested = formats.NESTED if is_nested(spec) else 0
        self.geometry = geometry_of(spec)
        self.fields = _Fields(spec)
        self.in_cells = all([it.association == "element" and not it.valid for it in spec.fields.values()])  # everywhere
        self._plain: dict[View, Any] = {}

    def check(self, view: View, args: dict[str, Any]) -> dict[str, Any]:
        """As `params.check`."""
        try:
            checked = asdict(convert(args, self._plain.get(view) or self._make_plain(view)))
        except ValidationError:
            return check(self.spec, view.params, args)
        if box := checked.get("region"):
            dim = self.dim
            if not (box[0] < box[dim] and box[dim - 2] < box[-2] and box[dim - 1] < box[-1]):
                return check(self.spec, view.params, args)
            if (domain := self.spec.domain)[0] > box[0] or box[dim] > domain[dim]:
                check_box(self.spec, view.params, "region", box)
            if not self.in_cells:
                checked["region"] = reaching_last_faces(self.spec, box)
        return checked

    def _make_plain(self, view: View) -> Any:
        members = [(name, self._type_of(it), _default(it)) for name, it in view.params.items()]
        plain = self._plain[view] = msgspec.defstruct("Plain", members, kw_only=True, forbid_unknown_fields=True)
        return plain

    def _type_of(self, param: Param) -> Any:
        if param.expression:
            return str
        if param.choices:
            return Literal[param.choices]
        if param.type == "int" and param.low is not None and param.high is not None:
            return Annotated[int, Meta(ge=int(param.low), le=int(param.high))]
        if param.type == "float" and param.low is not None and param.high is None:
            return Annotated[float, Meta(ge=param.low, le=sys.float_info.max)]
        lists = {"point": (_COORDINATE, self.dim), "region": (_COORDINATE, 2 * self.dim), "shape": (_SIDE, 2)}
        if param.type in lists:
            item, length = lists[param.type]
            return Annotated[list[item], Meta(min_length=length, max_length=length)]  # type: ignore[valid-type]
        return bool if param.type == "bool" else _Nothing


class _Nothing:
    """No argument has this type."""


def _default(param: Param) -> Any:
    if type(param.default) is tuple:
        return msgspec.field(default_factory=list(param.default).copy)
    return msgspec.NODEFAULT if param.required else param.default


def basis_of(spec: ObjectSpec) -> Basis:
    if not (basis := _kept.get(id(spec))):
        if len(_kept) >= _KEPT_MAX:
            _kept.clear()
        basis = _kept[id(spec)] = Basis(spec)
    return basis
