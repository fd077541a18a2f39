"""The helpers that tests/log/test_released.py shares with other tests."""

from __future__ import annotations

import json
import re
import sys
import tarfile
from collections import defaultdict
from pathlib import Path

from livesteer.launch.moving import adopt_log
from livesteer.model.cluster import load_cluster
from tests.log.released import solver, tidal
from tests.ports import free_ports


def unpack(name: str, folder: Path) -> Path:
    with tarfile.open(Path(solver.__file__).with_name(name)) as archive:
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)  # which Python has from 3.11.4
        archive.extractall(folder)
    ports = defaultdict(lambda: free_ports(1))  # a resumed run takes its old ports, which its other tests would want
    for path in (*folder.rglob("cluster.json"), *folder.rglob("local.json")):
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda found: str(ports[found[0]]), path.read_text()))
    return folder


def adopted(folder: Path) -> Path:
    """An unpacked run is not where it was written, so it goes on only once somebody says that it is the newest."""
    adopt_log(folder, load_cluster(folder), None)
    return folder


def read(path: Path):
    return json.loads(path.read_text())


def known_to(old, new):
    """`new`, without the fields that have been added since the release."""
    if isinstance(old, dict) and isinstance(new, dict):
        return {name: known_to(old[name], it) for name, it in new.items() if name in old}
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return list(map(known_to, old, new))
    return new


def state_in(path: Path) -> dict:
    return {key: read(path)[key] for key in ("step", *tidal.STATE)}


def replayed(log: Path, last_step: int, checkpoint: dict | None = None, **options) -> dict:
    solver = tidal.Solver(checkpoint, replay=log, **options)
    while solver.step < last_step:
        solver.advance(last=solver.step + 1 == last_step)
    solver.steering.close()
    return json.loads(json.dumps(solver.state() | {"step": solver.step}))


def go_on(start_cluster, saved: Path, checkpoint: str, folder: str = "run", ranks: int = 2):
    command = [sys.executable, tidal.__file__, saved, checkpoint]
    return start_cluster(
        adopted(saved / folder), nodes=1, ranks=ranks, mpi=True, command=command, resume=True, budget=1.0
    )
