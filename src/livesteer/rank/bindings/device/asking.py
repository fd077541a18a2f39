"""What a rank's kernels are given for fields on a device, and how a boundary's small questions share one transfer."""

from __future__ import annotations

from contextlib import suppress
from pkgutil import resolve_name
from typing import Any

import numpy as np

from livesteer.model.expressions import Source, resolve
from livesteer.model.programs import FLOAT64, Program
from livesteer.model.remote import JOB, Recipe, Reduction, Remote
from livesteer.model.spec import ObjectSpec
from livesteer.views import batch

Foreseen = dict[Remote, list[bytes]]  # The places that will be asked for.
_SHARED_SAMPLES_MAX = 1 << 13  # To find more places twice takes longer than a transfer of their own.


class _Listener(Remote):
    """Stands in for a field, notes what it is asked for, and gives ones."""

    def __init__(self, field: Remote, asked: list[bytes]) -> None:
        super().__init__(field.dtype, field.shape, field.is_listed)
        self._asked = asked

    def take(self, packed: bytes) -> np.ndarray:
        self._asked.append(packed)
        return np.ones(len(packed) // 8, self.dtype)


def for_kernels(values: Any, foreseen: Foreseen | None) -> Any:
    if not isinstance(values, Remote):
        return values
    if values.whole is not None:
        return values.whole
    return values if foreseen is None else _Listener(values, foreseen.setdefault(values, []))


def foresee(board: Any, asked: list[Any], meshes: dict[str, Any]) -> None:
    """Rehearse the small questions that `answer_staged` is about to answer, and fetch their cells for each field."""
    questions = b"".join([it[3] if len(it) > 3 else board.questions(*it)[2] for it in asked])
    if len(small := batch.samplings(questions, _SHARED_SAMPLES_MAX)) < 2:
        return
    foreseen: Foreseen = {}
    try:
        for mesh in meshes.values():
            mesh.foreseen = foreseen
        batch.answer(b"".join(small), lambda key: (it := meshes.get(key)) and it.at(it.step, it.time))
    finally:
        for mesh in meshes.values():
            mesh.foreseen = None
    for field, places in foreseen.items():
        with suppress(Exception):  # Each question then fetches for itself, and is told what is wrong.
            field.foresee(places)


def summarise(mesh: Any, field: Source | None, where: Source | None, sign: int, jobs: bytes) -> np.ndarray | None:
    """For native/remote.c."""
    formulas = [resolve(mesh.spec, it) for it in (field, where) if it]
    names = tuple(dict.fromkeys([name for it in formulas for name in it.stored]))
    inputs = list(map(mesh.array, names))
    if len(set(map(type, inputs))) != 1 or not isinstance(inputs[0], Remote):
        return None
    if len(set(map(mesh.spec.ghosts_of, names))) > 1:  # A job has one shape for all of its arrays.
        return None
    numbers: list[float] = []
    reduced, condition = [_recipe(mesh.spec, it, numbers) if it else None for it in (field, where)]
    reduction = Reduction(reduced, condition, sign, names, sum([it.weight for it in formulas]))
    return inputs[0].summarise(reduction, numbers, inputs, np.frombuffer(jobs, JOB))


def _input(spec: ObjectSpec, name: str) -> Recipe | str:
    field = spec.fields[name]
    return Recipe(resolve_name(field.derive), field.inputs) if field.derive else name


def _recipe(spec: ObjectSpec, source: Source, numbers: list[float]) -> Recipe | str:
    """Adds to `numbers`."""
    formula = resolve(spec, source)
    if not formula.program:
        return _input(spec, str(source))
    program, first = Program.unpack(formula.program), len(numbers)
    numbers += np.frombuffer(b"".join(program.numbers)).tolist()
    operands = (*[_input(spec, name) for name in program.inputs], *range(first, len(numbers)))
    return Recipe(Program(("_",) * len(operands), (FLOAT64,) * len(operands), (), program.operations), operands)
