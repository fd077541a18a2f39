"""The views of records and alarms. Their monitors hold what the user asked, so they can be planned again at any time.

A monitor also brings its question ready made, since planning may load large libraries. A rank plans for itself only if
the object has been declared in another way since, the release has changed, or the mesh has nested levels.
"""

from __future__ import annotations

from typing import Any

from msgspec import convert, to_builtins
from msgspec.structs import replace

from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import BadRequest
from livesteer.model.outlines import is_nested
from livesteer.model.release import PROTOCOL
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import VIEW_ERRORS, Plan, View, load_view
from livesteer.views import batch
from livesteer.views.formats import QUESTION

ROLL = 0  # the number of the question by which rank 0 says which orders are due
ROLL_PATH = f"{__name__}:Roll"


class Roll(View):
    """The rank gives what it has to say in place of an object's pieces."""

    def answer(self, pieces: Any, args: dict[str, Any]) -> tuple[Any, int]:
        return pieces, 0


def number_of(order: int, key: str) -> int:
    """A question's number has the hash of the query key, so no answer is read by another declaration's plan."""
    return order << 24 | int(key[-6:], 16)


def ready_made(key: str, path: str, plan: Plan) -> dict[str, bytes]:
    """Further arguments for a monitor, unless they would crowd its entry."""
    question = batch.pack(0, key, path, plan)
    return {"question": question, "made_for": _maker(key)} if len(question) <= ENTRY_BYTES_MAX // 2 else {}


def question_in(order: dict[str, Any], index: int, key: str) -> bytes:
    """The ready-made one, or nothing if that doesn't fit."""
    if order.get("made_for") != _maker(key):
        return b""
    size, _, *rest = QUESTION.unpack_from(order["question"])
    return QUESTION.pack(size, number_of(index, key), *rest) + bytes(order["question"][QUESTION.size :])


def _maker(key: str) -> bytes:
    return f"{PROTOCOL} {key}".encode()


def definitions_in(spec: ObjectSpec, args: dict[str, Any]) -> dict[str, Any]:
    """Those that the arguments may name. The order keeps them, since they can be forgotten before it is."""
    texts = [it for it in args.values() if isinstance(it, str)]
    used = [name for name in spec.defined if any([name in text for text in texts])]
    return {name: [to_builtins(spec.fields[name]), spec.defined[name]] for name in used}


def needs_outline(spec: ObjectSpec, view: str) -> bool:
    """Whether the ranks must tell each other of their finer levels before they answer this view."""
    if not (is_nested(spec) and view in spec.views):
        return False
    try:
        return type(load_view(spec.views[view].path)).in_one_round is not View.in_one_round
    except VIEW_ERRORS:  # It is the solver's own, and those do.
        return True


def plan_of(spec: ObjectSpec, order: dict[str, Any]) -> tuple[ObjectSpec, str, Plan]:
    """The declaration with the monitor's definitions, the view's path, and a plan of one round.

    `order` is the command's arguments. Raises BadRequest, or whatever the view does.
    """
    if defined := order.get("defined"):
        fields = spec.fields | {name: convert(it[0], Field) for name, it in defined.items()}
        spec = replace(spec, fields=fields, defined={name: it[1] for name, it in defined.items()})
    if not (declared := spec.views.get(order["view"])):
        raise BadRequest(f"{spec.name} has no view {order['view'][:100]!r}; it has {', '.join(spec.views)}")
    view = load_view(declared.path)
    return spec, declared.path, view.in_one_round(spec, view.plan(spec, order["args"], 1), b"")
