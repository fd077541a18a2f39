from __future__ import annotations

import json
import subprocess
import sys
import urllib.error
import urllib.request
import uuid
from pathlib import Path

from livesteer.launch.local import LocalCluster
from tests.support import SOLVERS
from tests.system.support import LIVESTEER, PATIENT


def basin(home: Path, **options: object) -> list[str]:
    return [sys.executable, str(SOLVERS / "basin.py"), json.dumps({"home": str(home), **options})]


def cluster_of(home: Path, allow_pause: bool = True, **options: object) -> LocalCluster:
    settings = PATIENT | {"allow_pause": allow_pause}
    return LocalCluster(home / "run", ranks=2, cell_size=2, mpi=True, command=basin(home, **options), settings=settings)


def replayed(cluster: LocalCluster, home: Path, steps: int, **options: object) -> dict:
    """From a backup, on one rank."""
    assert shell(cluster, "backup", home / "backup").returncode == 0
    argv = basin(home, replay=str(home / "backup"), last=steps, **options)
    return json.loads(subprocess.check_output(argv, timeout=120))


def shell(cluster: LocalCluster, *words: object) -> subprocess.CompletedProcess[str]:
    argv = [*LIVESTEER, *map(str, words), "--dir", str(cluster.folder)]
    return subprocess.run(argv + ["--timeout", "60"] * (words[0] != "backup"), capture_output=True, text=True)


def http(cluster: LocalCluster, path: str, body: object = None, method: str = "POST") -> dict:
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": str(uuid.uuid4())}
    url = f"{cluster.urls[0]}/api/{path}?wait=1&timeout=60"
    request = urllib.request.Request(url, json.dumps(body or {}).encode(), headers, method=method)
    try:
        with urllib.request.urlopen(request) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        with error:
            return json.load(error)
