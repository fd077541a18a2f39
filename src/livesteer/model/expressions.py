"""What the text in a field's place means for an object: one of its fields, or a program over them.

A gateway resolves each text once. What it sends on is a source: a declared field's name, or a packed program in which
definitions, and the solver's own expressions, have been written out.

A program has no value where any field that it reads is not `valid`. There it gives a blank, a NaN that no arithmetic
makes. So a field with a mask is read by a program too.
"""

from __future__ import annotations

import operator
import re
import struct
from collections.abc import Iterable, Sequence
from functools import cache, partial, reduce
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.model import syntax
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.params import TEXT_CHARS_MAX, offer
from livesteer.model.programs import FLOAT64, INT64, UINT64, Op, Program
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.staggering import stagger_of, staggers

Source = str | bytes

WHOLE_END = 1 << 53  # From here on, float64 lacks some whole numbers.

_BLANK = struct.pack("Q", 0x7FFD5A << 40)
_KEPT_MAX = 4096
_FLOAT32_END = 2.0**128 - 2.0**103  # From here on, numbers round to infinity.
_DIGITS = r"\d+(?:_\d+)*"  # of any script, as `float` reads them
_NUMBER = rf"[-+]?(?:{_DIGITS}(?:\.(?:{_DIGITS})?)?|\.{_DIGITS})(?:[eE][-+]?{_DIGITS})?"
_PLAIN_TERM = re.compile(rf"([^<>=]+?)([<>=!]=|<|>)\s*({_NUMBER})")
_WEIGHTS = {Op.POWER: 20.0, Op.HYPOT: 2.0, Op.NORM: 1.0, Op.SQRT: 1.0, Op.DIVIDE: 1.0}  # of others, a quarter
_CHOOSING = (Op.COPY, Op.NEGATE, Op.ABS, Op.MIN, Op.MAX, Op.WHERE)  # Each gives one of its last operands, but for sign.
_WIDE = {"int64": (INT64, Op.ORDER_SIGNED, "q", -(1 << 63)), "uint64": (UINT64, Op.ORDER_UNSIGNED, "Q", 0)}


class Formula(Struct, frozen=True):
    source: Source
    encoded: bytes  # the source, as a question for a kernel has it
    program: bytes  # empty unless it is an expression, be that a client's or the solver's
    field: Field  # with its unit and type
    stored: tuple[str, ...]  # the stored fields that it reads
    calls: tuple[str, ...]  # the fields that it reads which the solver's own functions derive
    weight: float  # what it costs at most, roughly, if a stored field costs 1
    halved: int = 0  # the axes along which any field that it reads is staggered
    placed: int = 0  # those along which all are
    masks: tuple[str, ...] = ()  # the fields that say where it has a value


_kept: dict[tuple[int, Source, bool], tuple[ObjectSpec, Formula]] = {}  # by the identity of a declaration, kept alive


def resolve(spec: ObjectSpec, text: Source, is_where: bool = False) -> Formula:
    """Of a user's text, or of a source. Raises BadRequest."""
    if not (found := _kept.get((id(spec), text, is_where))):
        if len(_kept) >= _KEPT_MAX:
            _kept.clear()
        formula = (is_where and _plain_condition(spec, str(text))) or _resolve(spec, text)
        found = _kept[id(spec), text, is_where] = spec, _placed(spec, formula)
    return found[1]


def declared_columns(spec: ObjectSpec, source: Source) -> tuple[int, ...]:
    """The shape of one point's value, for an answer that has no point to show it."""
    count = max([spec.fields[name].components for name in resolve(spec, source).stored], default=0)
    return (count,) if count else ()


def stored_inputs(spec: ObjectSpec, sources: Iterable[Source]) -> list[str]:
    """The stored fields that these are, or are worked out from."""
    return sorted({name for source in sources for name in resolve(spec, source).stored})


def program_of(spec: ObjectSpec, text: str) -> bytes:
    """A packed program for any text, even one that only names a field."""
    builder = _Builder(spec)
    return builder.program(builder.parse(text)).pack()


def with_present_masks(spec: ObjectSpec, packed: bytes) -> bytes:
    """A program that a monitor has stored, with the masks of this declaration in place of those of its own."""
    program = Program.unpack(packed)
    has_masks = _BLANK in program.numbers or any([it.valid for it in spec.fields.values()])
    if not has_masks or not spec.fields.keys() >= set(program.inputs):
        return packed
    builder = _Builder(spec)
    root, masks = builder.without_masks(builder.unpacked(program))
    return packed if masks == _masks_of(spec, builder.fields_in(root)) else builder.program(root).pack()


def is_blank(values: np.ndarray) -> np.ndarray:
    """Of floats of any size."""
    bits = f"u{values.itemsize}"
    return values.view(bits) == np.frombuffer(_BLANK).astype(values.dtype).view(bits)[0]


def may_round(spec: ObjectSpec, text: str) -> bool:
    """Whether it names a field of 64-bit integers that is read as float64, since it has a mask."""
    field = spec.fields.get(text)
    return bool(field and field.valid and field.dtype in _WIDE)


def check_unrounded(values: np.ndarray) -> None:
    """Raise BadRequest if any value of such a field may have been rounded."""
    if (np.abs(values) >= WHOLE_END).any():
        raise BadRequest(
            "a field with `valid` is read as float64, which would round its whole numbers from 2^53 on; "
            "declare it without `valid`"
        )


def within_masks(spec: ObjectSpec, where: Formula | None, masks: Iterable[str]) -> Formula:
    """A condition that also leaves out the places where it, or a field with these masks, has no value."""
    builder = _Builder(spec)
    root = builder.number(1) if not where else builder.formula(where)
    return resolve(spec, builder.program(root, masks, builder.number(0)).pack())


def names_float32(spec: ObjectSpec, text: Any) -> bool:
    """Whether it is a float32 field, or only chooses among those and numbers. Replies hold its values as float64."""
    if not isinstance(text, str):
        return False
    if text in spec.fields and spec.fields[text].dtype == "float32":
        return True
    try:
        return (builder := _Builder(spec)).are_single([builder.parse(text)])
    except BadRequest:  # A solver's own view may mean anything by its `field`.
        return False


def float32_mark(spec: ObjectSpec, text: Any) -> dict[str, bool]:
    """For a picture of a definition, which may be newer than the declaration that its client has."""
    is_defined = spec.defined and isinstance(text, str) and any([name in text for name in spec.defined])
    return {"float32": True} if is_defined and names_float32(spec, text) else {}


@np.errstate(all="ignore")
def all_beside_float32(values: Any) -> np.ndarray:
    """`beside_float32` of each. A choice such as `max(depth, 0.3)` gives its numbers unrounded."""
    rounded = (values := np.asanyarray(values, np.float64)).astype(np.float32)
    return np.where(np.isfinite(rounded) & (rounded != 0), rounded, values)


def beside_float32(value: float) -> float:
    """What to compare float32 values with in place of a number. It is rounded too, but not to 0 or infinity."""
    return _as_float32(value) or value


def _as_float32(value: float) -> float | None:
    """None if it is too large for one."""
    return struct.unpack("f", struct.pack("f", value))[0] if abs(value) < _FLOAT32_END else None


def _placed(spec: ObjectSpec, formula: Formula) -> Formula:
    each = [stagger_of(spec, name) for name in formula.stored]
    masks = tuple([it for it in _masks_of(spec, formula.stored) if it in formula.stored])
    if not (halved := reduce(operator.or_, each)) and not masks:
        return formula
    placed, field, known = reduce(operator.and_, each), formula.field, staggers(spec.axes)
    if known[field.association] != placed:
        field = replace(field, association=next(name for name, it in known.items() if it == placed))
    return replace(formula, field=field, halved=halved, placed=placed, masks=masks)


def _stored_in(spec: ObjectSpec, inputs: Iterable[str]) -> list[str]:
    return sorted({it for name in inputs for it in spec.fields[name].inputs or (name,)})


def _masks_of(spec: ObjectSpec, inputs: Iterable[str]) -> list[str]:
    return sorted({spec.fields[name].valid for name in _stored_in(spec, inputs)} - {""})


def _plain_condition(spec: ObjectSpec, where: str) -> Formula | None:
    """If it only compares fields with numbers, as `water depth > 0.01 and speed < 2` does."""
    builder, terms = _Builder(spec), []
    for term in re.split(r"\sand\s", where):
        if not (found := _PLAIN_TERM.fullmatch(term.strip())):
            return None
        name, sign, number = found[1].strip(), found[2], found[3]
        if name not in spec.fields and (name := name.strip("`")) not in spec.fields:
            return None
        terms.append(syntax.compared(builder, builder.field(name), sign, builder.number(syntax.number_in(number))))
        syntax.check_length(where, 2 * len(terms) - 1)
    program = builder.program(reduce(partial(builder.apply, Op.AND), terms)).pack()
    return _formula(spec, program, program, Field(writable=False, derive=where))


def _resolve(spec: ObjectSpec, text: Source) -> Formula:
    if isinstance(text, bytes):
        return _formula(spec, text, text, Field(writable=False, derive="a program"))
    if not (field := spec.fields.get(text)):
        program = program_of(spec, text)
        return _formula(spec, program, program, Field(writable=False, derive=text))
    if text in spec.defined:
        program = with_present_masks(spec, spec.defined[text])
        return _formula(spec, program, program, field)
    if field.expression:
        return _formula(spec, text, program_of(spec, field.expression), field)
    if _masks_of(spec, [text]):
        program = program_of(spec, text)
        return _formula(spec, program, program, replace(field, dtype="float64", derive=text, inputs=()))
    if field.derive:
        return Formula(text, text.encode(), b"", field, field.inputs, (text,), 1.0)
    return Formula(text, text.encode(), b"", field, (text,), (), 1.0)


def _formula(spec: ObjectSpec, source: Source, packed: bytes, field: Field) -> Formula:
    program = Program.unpack(packed)
    for name in program.inputs:  # A program may have outlived the declaration that it was made for.
        if name not in spec.fields or spec.fields[name].expression:
            raise BadRequest(f"{brief(field.derive)} reads {brief(name)}, which {spec.name} no longer stores")
    calls = tuple([name for name in program.inputs if spec.fields[name].derive])
    weight = len(program.inputs) + sum([_WEIGHTS.get(Op(it[0]), 0.25) for it in program.operations])
    encoded = source.encode() if isinstance(source, str) else source
    return Formula(source, encoded, packed, field, tuple(_stored_in(spec, program.inputs)), calls, weight)


class _Builder:
    """A term is a place in `_terms`, where equal ones share a place. So a part that is repeated is worked out once.

    Each is ("field", name, kind), ("number", bytes, the number as written), or an Op and its operands.
    """

    def __init__(self, spec: ObjectSpec) -> None:
        self._spec = spec
        self._terms: list[tuple[Any, ...]] = []
        self._places: dict[tuple[Any, ...], int] = {}
        self._fixed: set[int] = set()  # the terms that read no field
        self._choices: set[int] = set()  # those, float32 fields, and the terms that only choose among these
        self._singles: set[int] = set()  # the choices that may give a float32 field's value

    def parse(self, text: str) -> int:
        if text in self._spec.fields:
            return self.field(text)
        if len(text) > TEXT_CHARS_MAX:
            raise BadRequest(f"the expression has {len(text)} characters, and the limit is {TEXT_CHARS_MAX}")
        try:
            return syntax.Parser(text, self).parse()
        except BadRequest as error:
            for name in self._spec.fields:
                if name in text and f"`{name}`" not in text and not syntax.is_plain(name):
                    raise BadRequest(f"{error}. In an expression, write `{name}` in backquotes") from None
            raise

    def field(self, name: str) -> int:
        spec = self._spec
        if name not in spec.fields:
            raise BadRequest(f"{spec.name} has no field {brief(name)}; {offer('fields', spec.fields)}")
        if name in spec.defined or spec.fields[name].expression:
            return self.formula(resolve(spec, name))
        return self._place("field", name, FLOAT64)

    def formula(self, formula: Formula) -> int:
        if not formula.program:
            return self._place("field", formula.source, FLOAT64)
        return self.unpacked(Program.unpack(formula.program))

    def without_masks(self, root: int) -> tuple[int, list[str]]:
        """Undo what `program` has added. Returns the term, and the masks' names in order."""
        masks = set()
        while (term := self._terms[root])[0] is Op.WHERE and self._terms[term[3]][1] == _BLANK:
            masks.update(self.fields_in(term[1]))
            root = term[2]
        return root, sorted(masks)

    def fields_in(self, root: int) -> list[str]:
        return [self._terms[it][1] for it in self._needed(root) if self._terms[it][0] == "field"]

    def unpacked(self, program: Program) -> int:
        slots = [self._place("field", *it) for it in zip(program.inputs, program.kinds, strict=True)]
        slots += [self._place("number", it, struct.unpack("d", it)[0]) for it in program.numbers]
        for op, *operands in program.operations:
            slots.append(self._place(Op(op), *[slots[it] for it in operands[: Op(op).arity]]))
        return slots[-1]

    def number(self, value: float) -> int:
        return self._place("number", struct.pack("d", value), value)

    def apply(self, op: Op, *operands: int) -> int:
        first, last = self._terms[operands[0]], self._terms[operands[-1]]
        if op is Op.COPY:
            return operands[0]
        if op is Op.NEGATE and first[0] == "number" and first[2]:
            return self.number(-first[2])
        if op is Op.POWER and last[0] == "number" and last[2] == 2:
            return self._place(Op.MULTIPLY, operands[0], operands[0])
        if op is Op.POWER and last[0] == "number" and last[2] == 0.5:  # NumPy takes both of these short cuts too.
            return self.apply(Op.SQRT, operands[0])
        if op is Op.SQRT and first[0] is Op.ADD:
            squares = [self._terms[it] for it in first[1:]]
            if all(it[0] is Op.MULTIPLY and it[1] == it[2] for it in squares):
                return self._place(Op.NORM, squares[0][1], squares[1][1])
        if Op.LESS <= op <= Op.UNEQUAL and self.are_single(operands):
            operands = tuple(map(self._rounded, operands))
        elif Op.LESS <= op <= Op.UNEQUAL and (first[0] == "number") != (last[0] == "number"):
            order = 1 if last[0] == "number" else -1
            operands = self._as_stored(*operands[::order])[::order]
        return self._place(op, *operands)

    def _as_stored(self, term: int, number: int) -> tuple[int, int]:
        """What to compare in place of a term and a number, so that `==` finds the cells that were set to it."""
        name, value = self._terms[term][1], self._terms[number][2]
        if (dtype := self._stored_type(self._terms[term])) in _WIDE and value % 1 == 0:
            kind, op, code, least = _WIDE[dtype]
            if abs(value) >= 1 << 53 and least <= value < least + (1 << 64):
                whole = self._place("number", struct.pack(code, int(value)), None)
                return self._place(op, self._place("field", name, kind), whole), self.number(0)
        return term, number

    def _rounded(self, root: int) -> int:
        """What to compare in place of a choice: the same, with each number as a float32."""
        terms = self._terms

        @cache
        def rounded(place: int) -> int:
            kind, *operands = terms[place]
            if kind == "field" or operands[0] == _BLANK:
                return place
            if kind == "number":
                return self.number(beside_float32(operands[1]))
            if place in self._fixed:
                return self.number(beside_float32(self.program(place).evaluate([np.zeros(1)]).item()))
            return self._place(kind, *operands[:-2], *map(rounded, operands[-2:]))

        return rounded(root)

    def _stored_type(self, term: tuple[Any, ...]) -> str:
        """Empty unless the term is a stored field."""
        return self._spec.fields[term[1]].dtype if term[0] == "field" and not self._spec.fields[term[1]].derive else ""

    def are_single(self, places: Sequence[int]) -> bool:
        return self._choices.issuperset(places) and not self._singles.isdisjoint(places)

    def _place(self, *term: Any) -> int:
        if term not in self._places:
            place = self._places[term] = len(self._terms)
            self._terms.append(term)
            if term[0] == "number" or (term[0] != "field" and self._fixed.issuperset(term[1:])):
                self._fixed.add(place)
            among = term[1:][-2:] if term[0] in _CHOOSING else ()
            if self._stored_type(term) == "float32" or self.are_single(among):
                self._singles.add(place)
            if place in self._fixed or place in self._singles or (among and self._choices.issuperset(among)):
                self._choices.add(place)
        return self._places[term]

    def _needed(self, root: int) -> set[int]:
        needed = {root}
        for place in range(root, -1, -1):
            if place in needed and isinstance(self._terms[place][0], Op):
                needed.update(self._terms[place][1:])
        return needed

    def program(self, root: int, masks: Iterable[str] = (), blank: int | None = None) -> Program:
        terms = self._terms
        for mask in sorted({*masks, *_masks_of(self._spec, self.fields_in(root))}):
            blank = self._place("number", _BLANK, None) if blank is None else blank
            root = self._place(Op.WHERE, self.field(mask), root, blank)
        if not isinstance(terms[root][0], Op):
            root = self._place(Op.COPY, root)
        needed = self._needed(root)
        fields = [it for it in sorted(needed) if terms[it][0] == "field"] or [self._any_field()]
        numbers = [it for it in sorted(needed) if terms[it][0] == "number"]
        steps = [it for it in sorted(needed) if isinstance(terms[it][0], Op)]
        if len(steps) > syntax.OPERATIONS_MAX:
            raise BadRequest(f"written out in full, the expression has more than {syntax.OPERATIONS_MAX} operations")
        slots = {place: slot for slot, place in enumerate(fields + numbers + steps)}
        operations = [(terms[it][0], *[slots[place] for place in (terms[it][1:] * 3)[:3]]) for it in steps]
        _, names, kinds = zip(*[terms[it] for it in fields], strict=True)
        return Program(names, kinds, tuple([terms[it][1] for it in numbers]), tuple(operations))

    def _any_field(self) -> int:
        """A program takes its shape from its inputs, so even one of numbers alone has an input."""
        for name, field in sorted(self._spec.fields.items(), key=lambda it: it[1].association != "element"):
            if not field.derive:
                return self.field(name)
        raise BadRequest(f"{self._spec.name} has no stored fields, so it takes no expressions")
