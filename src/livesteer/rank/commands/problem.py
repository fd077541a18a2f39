"""Keeps a branch that starts from the beginning from solving another problem than its parent did.

A checkpoint would bring the problem with it. With none, it comes from the solver's options and inputs. So at the first
boundary of a run, before any command, rank 0 notes in the run's folder the geometry of its objects and a sketch of the
state (rank/objects/sketch.py). Backups carry that note to branches, which compare whatever both runs have. So a branch
may add objects and fields. A run with no note is not compared.
"""

from __future__ import annotations

import json
import zlib
from collections.abc import Collection
from typing import Any

from livesteer.model.cluster import problem_file
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.takeover import Lookout
from livesteer.rank.objects import sketch
from livesteer.rank.objects.steerable import Steerable

_GEOMETRY = ("kind", "domain", "cells", "levels", "ratio", "coordset")
_SKETCHES = "#sketches"  # No object can have this name. Notes of earlier releases lack it.
_TEXT_MAX = 200
_WRITE_S, _READ_S = 0.25, 10.0


class Problem:
    """For the first boundary of an attempt that has no checkpoint."""

    def __init__(self, comm: Communicator, lookout: Lookout, run_id: str, is_what_if: bool) -> None:
        self._comm, self._lookout, self._is_what_if = comm, lookout, is_what_if
        self._path = problem_file(lookout.folder, run_id)

    def objection(self, objects: Collection[Steerable]) -> str:
        """Why a what-if can't go on with these objects. Any other run only notes them. Collective."""
        why, sketches = "", sketch.of_all_ranks(self._comm, objects)
        if self._comm.rank == 0:
            specs = [it.spec for it in objects if it.spec.traits.spatial]
            ours: dict[str, Any] = {it.name: {key: _text(getattr(it, key)) for key in _GEOMETRY} for it in specs}
            if self._is_what_if:
                parents = self._lookout.within(_READ_S, lambda: json.loads(self._path.read_bytes()), ValueError) or {}
                why = _difference(parents, ours) or self._other_values(parents.get(_SKETCHES, {}), sketches)
            else:
                self._lookout.within(_WRITE_S, lambda: self._path.write_text(json.dumps(ours | {_SKETCHES: sketches})))
        return bytes(self._comm.broadcast(why.encode(), 0)).decode() if self._is_what_if else ""

    def _other_values(self, parents: sketch.Sketches, ours: sketch.Sketches) -> str:
        if not (names := sketch.differing(parents, ours)):
            return ""
        return (
            f"this branch starts from the beginning, and at its first step it differs from the parent in "
            f"{', '.join(names)}. Start it again with the options, inputs and seed that the parent's solver had. If "
            f"you mean it to differ, remove {self._path}"
        )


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
