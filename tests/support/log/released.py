"""The helpers that tests/log/test_released.py shares with other tests."""

from __future__ import annotations

import json
import re
import tarfile
from collections import defaultdict
from pathlib import Path

from livesteer.launch.moving import adopt_log
from livesteer.model.cluster import load_cluster
from tests.log.released import solver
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
