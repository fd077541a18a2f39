"""Keeps a branch that starts from the beginning from solving another problem than its parent did.

A checkpoint would bring the problem with it. With none, it comes from the solver's options and inputs. So at the first
boundary of a run, before any command, rank 0 notes in the run's folder the geometry of its objects and a sketch of the
state (rank/objects/sketch.py). Backups carry that note to branches, which compare whatever both runs have. So a branch
may add objects and fields. A comparison that can't be made is a refusal, unless the user has emptied the note.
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
        self._comm, self._is_what_if = comm, is_what_if
        self._lookout = Lookout(lookout.folder, run_id, 0)  # A shared one does nothing while another's look hangs.
        self._path = problem_file(lookout.folder, run_id)

    def objection(self, objects: Collection[Steerable]) -> str:
        """Why a what-if can't go on with these objects. Any other run only notes them. Collective."""
        why, sketches = "", sketch.of_all_ranks(self._comm, objects)
        if self._comm.rank == 0:
            specs = [it.spec for it in objects if it.spec.traits.spatial]
            ours: dict[str, Any] = {it.name: {key: _text(getattr(it, key)) for key in _GEOMETRY} for it in specs}
            if self._is_what_if:
                why = self._compare(ours, sketches)
            else:
                self._lookout.within(_WRITE_S, lambda: self._write(ours | {_SKETCHES: sketches}))
        return bytes(self._comm.broadcast(why.encode(), 0)).decode() if self._is_what_if else ""

    def _write(self, note: dict[str, Any]) -> None:
        """A backup that is taken meanwhile finds all of it or none."""
        draft = self._path.with_name(f"draft-{self._path.name}")
        draft.write_text(json.dumps(note))
        draft.replace(self._path)

    def _compare(self, geometry: dict[str, dict[str, str]], sketches: sketch.Sketches) -> str:
        parents = self._lookout.within(_READ_S, lambda: json.loads(self._path.read_bytes()), ValueError)
        if parents == {}:
            return ""
        waiver = f"To run it with no comparison, write {{}} to {self._path}"
        if not (isinstance(parents, dict) and _SKETCHES in parents):
            return (
                "this branch starts from the beginning, and can't be compared with its parent, since the note of the "
                "parent's first step is missing or can't be read. Copy the file problem-RUN_ID from the folder of the "
                f"parent's rank 0, or branch from a checkpoint. {waiver}"
            )
        if why := _difference(parents, geometry):
            return why
        if names := sketch.differing(parents[_SKETCHES], sketches):
            return (
                "this branch starts from the beginning, and at its first step it differs from the parent in "
                f"{', '.join(names)}. Start it again with the options, inputs and seed that the parent's solver had. "
                f"{waiver}"
            )
        if names := sketch.not_compared(parents[_SKETCHES], sketches):
            return (
                f"this branch starts from the beginning, and can't be compared with its parent in {', '.join(names)}, "
                f"which are on a device or can't be read. Branch from a checkpoint instead. {waiver}"
            )
        return ""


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
