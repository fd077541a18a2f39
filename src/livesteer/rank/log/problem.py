"""Keeps a branch that starts from the beginning from solving another problem than its parent did.

A checkpoint would bring the problem with it. With none, it comes from the solver's options, of which Livesteer sees
only the declarations. So at the first step of a run, rank 0 notes the geometry of its objects in the run's folder.
Backups carry that note to branches, which compare the objects that both have. A run with no note is not compared.

Layouts are left out, since they may depend on the number of ranks. So are fields, views and parameters, which a branch
may add or change on purpose.
"""

from __future__ import annotations

import json
import zlib
from collections.abc import Iterable

from livesteer.model.cluster import problem_file
from livesteer.model.spec import ObjectSpec
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.takeover import Lookout

_GEOMETRY = ("kind", "domain", "cells", "levels", "ratio", "coordset")
_TEXT_MAX = 200
_WRITE_S, _READ_S = 0.25, 10.0


class Problem:
    """For the first boundary of an attempt that has no checkpoint."""

    def __init__(self, comm: Communicator, lookout: Lookout, run_id: str, is_what_if: bool) -> None:
        self._comm, self._lookout, self._is_what_if = comm, lookout, is_what_if
        self._path = problem_file(lookout.folder, run_id)

    def objection(self, specs: Iterable[ObjectSpec]) -> str:
        """Why a what-if can't go on with these objects. That is collective. Any other run only notes them."""
        why = ""
        if self._comm.rank == 0:
            ours = {it.name: {key: _text(getattr(it, key)) for key in _GEOMETRY} for it in specs if it.traits.spatial}
            if self._is_what_if:
                parents = self._lookout.within(_READ_S, lambda: json.loads(self._path.read_bytes()), ValueError)
                why = _difference(parents or {}, ours)
            else:
                self._lookout.within(_WRITE_S, lambda: self._path.write_text(json.dumps(ours)))
        return bytes(self._comm.broadcast(why.encode(), 0)).decode() if self._is_what_if else ""


def _text(value: object) -> str:
    text = json.dumps(value)
    return text if len(text) <= _TEXT_MAX else f"{text[:_TEXT_MAX]}... (checksum {zlib.crc32(text.encode()):08x})"


def _difference(parents: dict[str, dict[str, str]], ours: dict[str, dict[str, str]]) -> str:
    for name, own in ours.items():
        if keys := [key for key, text in own.items() if parents.get(name, own).get(key, text) != text]:
            theirs, mine = (", ".join([f"{key}={it[key]}" for key in keys]) for it in (parents[name], own))
            return (
                f"this branch starts from the beginning, and the parent declared {name!r} with {theirs}, where this "
                f"solver has {mine}. Start it again with the options that the parent's solver had"
            )
    return ""
