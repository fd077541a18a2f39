"""The grammar of expressions, which has Python's precedence. The text is only ever read here, and never run."""

from __future__ import annotations

import math
import re
from collections.abc import Generator
from typing import Any, Generic, NoReturn, Protocol, TypeVar

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.programs import Op

OPERATIONS_MAX = 256

_NAME = r"[^\W\d]\w*"
_TOKEN = re.compile(
    rf"(?P<number>(?:[0-9]+(?:_[0-9]+)*\.?[0-9]*|\.[0-9]+)(?:[eE][-+]?[0-9]+)?)"
    rf"|(?:and|or|not)\b|(?P<name>{_NAME})|(?P<quoted>`[^`]+`)|\*\*|[<>=!]=|\S"
)
_OR, _AND, _NOT, _COMPARISON, _SUM, _PRODUCT, _SIGN, _POWER = range(8)  # from the loosest to the tightest
_BINARY = {
    "or": (_OR, Op.OR),
    "and": (_AND, Op.AND),
    "+": (_SUM, Op.ADD),
    "-": (_SUM, Op.SUBTRACT),
    "*": (_PRODUCT, Op.MULTIPLY),
    "/": (_PRODUCT, Op.DIVIDE),
    "**": (_POWER, Op.POWER),
}
_UNARY = {"not": (_NOT, Op.NOT), "-": (_SIGN, Op.NEGATE), "+": (_SIGN, Op.COPY)}
_COMPARISONS = {"<": Op.LESS, "<=": Op.AT_MOST, "==": Op.EQUAL, "!=": Op.UNEQUAL, ">=": Op.AT_MOST, ">": Op.LESS}
_FUNCTIONS = {"abs": Op.ABS, "sqrt": Op.SQRT, "hypot": Op.HYPOT, "min": Op.MIN, "max": Op.MAX, "where": Op.WHERE}
_MEANT = {"=": "==", "^": "**", "&": "and", "|": "or", "!": "not", "~": "not"}

Term = TypeVar("Term")


class Builder(Protocol[Term]):
    def field(self, name: str) -> Term: ...
    def number(self, value: float) -> Term: ...
    def apply(self, op: Op, *operands: Term) -> Term: ...


def is_plain(name: str) -> bool:
    """Whether an expression can have this name without backquotes."""
    return bool(re.fullmatch(_NAME, name)) and name not in ("and", "or", "not")


def check_length(text: str, operations: int) -> None:
    if operations > OPERATIONS_MAX:
        raise BadRequest(f"the expression {brief(text)} has more than {OPERATIONS_MAX} operations")


def number_in(word: str) -> float:
    """A whole number stays exact."""
    if math.isinf(value := float(word)):
        raise BadRequest(f"the number {brief(word)} is too large for float64")
    return int(word) if len(word) < 32 and word.lstrip("+-").replace("_", "").isdecimal() else value


def compared(builder: Builder[Term], left: Term, sign: str, right: Term) -> Term:
    return builder.apply(_COMPARISONS[sign], *((right, left) if ">" in sign else (left, right)))


def listed(text: str) -> list[str]:
    """The expressions between commas. One within brackets or backquotes parts nothing."""
    cuts, depth = [-1], 0
    for found in re.finditer(r"`[^`]+`|[(),]", text):
        depth += (found[0] == "(") - (found[0] == ")")
        if found[0] == "," and depth <= 0:
            cuts.append(found.start())
    items = [text[start + 1 : end].strip() for start, end in zip(cuts, [*cuts[1:], len(text)], strict=True)]
    return [it for it in items if it]


class Parser(Generic[Term]):
    """Its rules are generators that yield the tightness of the part they need, so no nesting overflows the stack."""

    def __init__(self, text: str, builder: Builder[Term]) -> None:
        self._text = text
        self._builder = builder
        self._tokens = list(_TOKEN.finditer(text))[::-1]
        self._operations = 0

    def parse(self) -> Term:
        """Raises BadRequest."""
        unfinished = [self._expression(_OR)]
        term: Any = None
        while unfinished:
            try:
                unfinished.append(self._expression(unfinished[-1].send(term)))
                term = None
            except StopIteration as finished:
                unfinished.pop()
                term = finished.value
        if self._tokens:
            self._refuse("an operator")
        return term

    def _expression(self, loosest: int) -> Generator[int, Term, Term]:
        """As much as is held together by operators that are at least this tight."""
        left = yield from self._operand(loosest)
        while True:
            if self._next in _COMPARISONS and loosest <= _COMPARISON:
                left = yield from self._comparisons(left)
            elif self._next in _BINARY and loosest <= _BINARY[self._next][0]:
                tightness, op = _BINARY[self._operator()]
                right = yield _SIGN if op is Op.POWER else tightness + 1
                left = self._builder.apply(op, left, right)
            else:
                return left

    def _comparisons(self, left: Term) -> Generator[int, Term, Term]:
        """`a < b < c` is `a < b and b < c`."""
        held: list[Term] = []
        while self._next in _COMPARISONS:
            sign = self._operator()
            right = yield _SUM
            held.append(compared(self._builder, left, sign, right))
            if len(held) == 2:
                held = [self._builder.apply(Op.AND, *held)]
            left = right
        return held[0]

    def _operand(self, loosest: int) -> Generator[int, Term, Term]:
        if self._next in _UNARY and loosest <= _UNARY[self._next][0]:
            tightness, op = _UNARY[self._operator()]
            return self._builder.apply(op, (yield tightness))
        if self._next == "(":
            self._expect("(")
            term = yield _OR
            self._expect(")")
            return term
        if not (kind := self._tokens and self._tokens[-1].lastgroup):
            self._refuse("a field, a number or '('")
        if kind == "name" and len(self._tokens) > 1 and self._tokens[-2][0] == "(":
            return (yield from self._call())
        word = self._tokens.pop()[0]
        if kind != "number":
            return self._builder.field(word.strip("`"))
        return self._builder.number(number_in(word))

    def _call(self) -> Generator[int, Term, Term]:
        if (name := self._operator()) not in _FUNCTIONS:
            raise BadRequest(f"there is no function {brief(name)}; the functions are {', '.join(_FUNCTIONS)}")
        op = _FUNCTIONS[name]
        why = f", since {name} takes {op.arity} argument{'s' * (op.arity > 1)},"
        operands = []
        for mark in "(,,"[: op.arity]:
            self._expect(mark, why)
            operands.append((yield _OR))
        self._expect(")", why)
        return self._builder.apply(op, *operands)

    @property
    def _next(self) -> str:
        return self._tokens[-1][0] if self._tokens else ""

    def _operator(self) -> str:
        self._operations += 1
        check_length(self._text, self._operations)
        return self._tokens.pop()[0]

    def _expect(self, mark: str, why: str = "") -> None:
        if self._next != mark:
            self._refuse(f"{mark!r}{why}")
        self._tokens.pop()

    def _refuse(self, wanted: str) -> NoReturn:
        place = "at its end"
        if self._tokens:
            place = f"at character {self._tokens[-1].start() + 1}, where it has {brief(self._next)}"
        advice = f"; write {_MEANT[self._next]!r}" if self._next in _MEANT else ""
        raise BadRequest(f"the expression {brief(self._text)} needs {wanted} {place}{advice}")
