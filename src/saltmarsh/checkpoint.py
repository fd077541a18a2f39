"""Checkpoints, in a folder that all ranks can reach.

Each rank syncs its own two files into a new subfolder. Then rank 0 renames `checkpoint.json` into place, naming that
subfolder and the earlier ones that stay, and removes the others. A crash at any moment leaves the last whole checkpoint
or the new one. Each subfolder has a copy of its manifest, so that a branch can start from it.
The manifest says which stretch of the curve each file covers, so a rank that resumes opens only those near its share.
"""

from __future__ import annotations

import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import astuple
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from numpy.lib.recfunctions import require_fields

from saltmarsh.errors import SaltmarshError
from saltmarsh.gauges import GAUGE, Gauges
from saltmarsh.model import Model
from saltmarsh.options import Options, flag
from saltmarsh.origin import Origin
from saltmarsh.patches import PATCH, Patches
from saltmarsh.placement import after_widest_gap
from saltmarsh.quadtree import Grid
from saltmarsh.regrid import Counts

FORMAT = 2  # Format 1 lacks the manifest's `holds` and the patches' `built`.
MANIFEST = "checkpoint.json"
_PREFIX = "saltmarsh-step-"
_ASKED_FOR = "-asked"  # The name of a subfolder that a client has asked for ends so. None of those is ever removed.


class _Versioned(msgspec.Struct):
    format: int


class Manifest(_Versioned):
    """All that is the same on every rank."""

    folder: str
    problem: dict[str, int | bool]
    step: int
    time: float
    upheaval: tuple[float, int]
    counts: tuple[int, int, int]
    breach: dict[str, float]
    gauge_ids: list[int]
    stretches: list[tuple[int, int]]  # each file's first and last root, round the ring; -1 if it is empty
    steering: bytes | None
    holds: list[tuple[tuple[float, ...], int]] = []
    earlier: list[str] = []  # the other subfolders that are kept, the newest first


@contextmanager
def _synced(path: Path) -> Iterator[BinaryIO]:
    with path.open("wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def _sync_folder(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def default_directory() -> str:
    """For the checkpoints of a steered run that was given no --checkpoint-dir."""
    return os.path.join(os.environ.get("LIVESTEER_DIR", ""), "saltmarsh-checkpoints")


def save(directory: Path, model: Model, steering: bytes | None, is_asked_for: bool = False) -> Path:
    """Write the state at this boundary, and return its subfolder. Collective."""
    comm, patches = model.comm, model.patches
    name = comm.broadcast(f"{_PREFIX}{model.step}-{secrets.token_hex(4)}{_ASKED_FOR * is_asked_for}".encode()).decode()
    folder = directory / name
    folder.mkdir(parents=True, exist_ok=True)
    with _synced(folder / f"{comm.rank}.npz") as file:
        np.savez(file, patches=patches.table, gauges=model.gauges.table)
    with _synced(folder / f"{comm.rank}.values") as file:
        for block in patches.blocks():
            file.write(patches.read(block).data)

    roots = model.grid.root_of(patches.key)
    stretches = np.zeros((comm.size, 2), np.int64)
    stretches[comm.rank] = -1
    if len(roots):
        start = after_widest_gap(model.grid.along_curve(patches.key))
        lapped = start and roots[start] == roots[start - 1]
        stretches[comm.rank] = (roots[0], roots[-1]) if lapped else (roots[start], roots[start - 1])
    leaves_per_root = np.bincount(roots, minlength=len(model.grid.root_keys)).astype(np.int16)
    counts = np.array(astuple(model.mesh.counts))
    for array in (stretches, leaves_per_root, counts):
        comm.sum(array)  # also proves that every rank has synced its files
    if comm.rank:
        return folder

    with _synced(folder / "roots.npy") as file:
        np.save(file, leaves_per_root)
    manifest = Manifest(
        format=FORMAT,
        folder=name,
        problem=model.options.problem,
        step=model.step,
        time=model.time,
        upheaval=model.upheaval,
        counts=tuple(counts.tolist()),
        breach=dict(model.breach),
        gauge_ids=sorted(model.gauges.all_ids),
        stretches=[(first, last) for first, last in stretches.tolist()],
        steering=steering,
        holds=list(model.holds.items()),
        earlier=_earlier(directory, model),
    )
    for path in (folder / MANIFEST, draft := folder / "newest"):
        with _synced(path) as file:
            file.write(msgspec.json.encode(manifest))
    _sync_folder(folder)
    _sync_folder(directory)
    draft.replace(directory / MANIFEST)
    _sync_folder(directory)
    for old in directory.glob(f"{_PREFIX}*"):
        if old != folder and old.name not in manifest.earlier and not old.name.endswith(_ASKED_FOR):
            shutil.rmtree(old)
    return folder


def _earlier(directory: Path, model: Model) -> list[str]:
    """Regular checkpoints and those of clean ends are counted apart, so that no stop pushes out what an undo needs."""
    names: list[str] = []
    with suppress(FileNotFoundError, msgspec.DecodeError):
        last = msgspec.json.decode((directory / MANIFEST).read_bytes(), type=Manifest)
        names = [it for it in (last.folder, *last.earlier) if (directory / it / MANIFEST).exists()]
    kinds, kept = [model.step % model.options.checkpoint_every == 0], []
    for name in names:
        step = int(name.removeprefix(_PREFIX).partition("-")[0])
        is_regular = step % model.options.checkpoint_every == 0
        if step < model.step and kinds.count(is_regular) < model.options.checkpoints_kept:
            kinds.append(is_regular)
            kept.append(name)
    return kept


class Checkpoint(Origin):
    """A saved state, for any number of ranks."""

    def __init__(self, directory: Path, options: Options) -> None:
        text = (directory / MANIFEST).read_bytes()
        try:
            if (version := msgspec.json.decode(text, type=_Versioned).format) not in (1, FORMAT):
                raise SaltmarshError(
                    f"the checkpoint in {directory} has format {version}, and this Saltmarsh reads 1 to {FORMAT}; "
                    "resume with the version that wrote it"
                )
            self.manifest = msgspec.json.decode(text, type=Manifest)
        except msgspec.DecodeError as error:
            raise SaltmarshError(f"{directory / MANIFEST} is damaged ({error}); restore it or start afresh") from None
        for name, value in options.problem.items():
            if (saved := self.manifest.problem.get(name)) != value:
                raise SaltmarshError(f"the checkpoint was made with {flag(name)} {saved}, not {value}; use the same")
        self._grid = Grid.holding(options.patches, options.patch_size)
        self._folder = directory if (directory / "roots.npy").exists() else directory / self.manifest.folder
        if self._folder == directory != _of_branch():
            raise SaltmarshError(
                f"{directory} is one of a folder's checkpoints. Give it to `livesteer branch`, or to go back to it, "
                f"copy its {MANIFEST} into {directory.parent} and resume from there"
            )
        self._files: dict[int, tuple[np.ndarray, np.ndarray]] = {}
        self.leaves_per_root = np.load(self._folder / "roots.npy")

    def leaves(self, roots: np.ndarray) -> np.ndarray:
        first, last = np.array(self.manifest.stretches).T
        between = np.searchsorted(roots, last, "right") - np.searchsorted(roots, first) + len(roots) * (first > last)
        for rank in np.flatnonzero(between > 0).tolist():
            with np.load(self._folder / f"{rank}.npz") as file:
                self._files[rank] = require_fields(file["patches"], PATCH), file["gauges"]
        table = np.concatenate([np.zeros(0, PATCH), *(table for table, _ in self._files.values())])
        table = table[np.isin(self._grid.root_of(table["key"]), roots)]
        return table[np.argsort(table["key"])]

    def fill(self, patches: Patches) -> Gauges:
        n = self._grid.patch_size
        for rank, (table, _) in self._files.items():
            path = self._folder / f"{rank}.values"
            shape = (len(table), len(patches.fields), n, n)
            if path.stat().st_size != 8 * np.prod(shape):
                raise SaltmarshError(f"{path} has the wrong length; restore it or start afresh")
            values = np.memmap(path, np.float64, "r", shape=shape)
            for block in patches.blocks(np.flatnonzero(np.isin(patches.key, table["key"]))):
                saved = values[np.searchsorted(table["key"], patches.key[block])]
                for index, array in enumerate(patches.fields.values()):
                    array[patches.row[block]] = saved[:, index]
        gauges = np.concatenate([np.zeros(0, GAUGE), *(gauges for _, gauges in self._files.values())])
        self._files.clear()
        return Gauges(patches, gauges, set(self.manifest.gauge_ids))

    def restore(self, model: Model) -> None:
        """Give a model that was dealt from this checkpoint the rest of its state."""
        saved = self.manifest
        model.step, model.time = saved.step, saved.time
        model.upheaval, model.breach = saved.upheaval, saved.breach
        model.holds = dict(saved.holds)
        if model.comm.rank == 0:
            model.mesh.counts = Counts(*saved.counts)


def _of_branch() -> Path | None:
    return Path(given) if (given := os.environ.get("LIVESTEER_CHECKPOINT")) else None


def defaults(resume: bool, directory: str | None) -> dict[str, Any]:
    """For the options that are not given. With these, a plain `saltmarsh --resume` serves any branch."""
    found: dict[str, Any] = {}
    if resume and not directory and os.environ.get("LIVESTEER_DIR"):
        found = {"checkpoint_dir": default_directory(), "steps": 0}
    if copy := _of_branch():
        with suppress(msgspec.DecodeError):  # `Checkpoint` explains that.
            found |= {"steps": 0, **msgspec.json.decode((copy / MANIFEST).read_bytes(), type=Manifest).problem}
    return found


def find(options: Options) -> Checkpoint | None:
    """The checkpoint to start from. A run that died before its first one resumes from step 0.

    A branch starts from its copy of its parent's, until it has written one in its own folder.
    """
    copy = _of_branch() if options.steering and not options.replay else None
    if not options.checkpoint_dir:
        return Checkpoint(copy, options) if copy else None
    directory = Path(options.checkpoint_dir)
    is_first_of_several = os.environ.get("LIVESTEER_RESTART") == "0"  # One command line serves every start.
    if options.resume and not (directory.is_dir() or is_first_of_several or directory == Path(default_directory())):
        raise SaltmarshError(f"there is no folder {directory} to resume from; check --checkpoint-dir")
    directory.mkdir(parents=True, exist_ok=True)
    if not (directory / MANIFEST).exists():
        return Checkpoint(copy, options) if copy else None
    if copy and not directory.resolve().is_relative_to(Path(default_directory()).parent.resolve()):
        raise SaltmarshError(f"{directory} holds checkpoints that may be the parent's; leave out --checkpoint-dir")
    if not options.resume:
        raise SaltmarshError(f"{directory} holds a checkpoint: add --resume to carry on, or choose another folder")
    return Checkpoint(directory, options)
