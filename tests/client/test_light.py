"""The light client, as Python sources with nothing compiled, and without what only Linux has.

.ci/check-install really installs it.
"""

import json
import os
import shutil
import subprocess
import sys

import pytest

from tests.support import ROOT

ELSEWHERE = """
import os, signal, socket, sys
import asyncio, psutil, subprocess  # These know the real system.
absent = "uvloop numba cryptography aiohttp google_crc32c prometheus_client pyproj fcntl resource"
sys.modules.update(dict.fromkeys(absent.split()))
del os.pwrite, os.posix_fadvise, signal.SIGHUP, socket.SO_PEERCRED, socket.TCP_CONGESTION
import livesteer.wire.secure
livesteer.wire.secure._dial_local = lambda keys, address: None
"""


@pytest.fixture
def light(tmp_path):
    site = tmp_path / "site"
    shutil.copytree(ROOT / "src/livesteer", site / "livesteer", ignore=shutil.ignore_patterns("*.so", "__pycache__"))
    (site / "sitecustomize.py").write_text(ELSEWHERE)
    return os.environ | {"PYTHONPATH": str(site)}


def python(*words, env=None):
    return subprocess.run([sys.executable, *words], env=env, capture_output=True, text=True)


def test_it_gets_the_answers_that_the_full_client_does(start_cluster, light):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=["--patches", "64"], budget=1, settings={"allow_pause": True})
    tour = ROOT / "tests/programs/client_tour.py", cluster.folder
    lightly, fully = python(*tour, env=light), python(*tour)
    assert (lightly.stderr, fully.stderr) == ("", "")
    assert lightly.stdout == fully.stdout and len(fully.stdout.splitlines()) == 12
    status = python("-m", "livesteer", "status", "--json", "--dir", cluster.folder, env=light)
    assert json.loads(status.stdout)["step"], status.stderr


KEPT = """
import sys, livesteer
peak = livesteer.connect(sys.argv[1], timeout=60)["water"].kept("peak")
for it in (peak.max(region="town"), peak.area(where="value > 0.3"), peak.probe(at={"quay": (5000, 4000)}), peak.sum(),
           peak.line(start=(0, 0), end=(900, 900)), peak.window("2 * value")):
    print(it.result)
"""


def test_it_works_out_the_views_of_a_kept_map(start_cluster, light):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=["--patches", "64", "--pace-ms", "20"], budget=1)
    with cluster.connect(timeout=60) as run:
        run["water"].track("peak", "depth", shape=(20, 30)).wait()
        run["water"].tracked("peak")
        run.forget("peak").wait()
    lightly, fully = python("-c", KEPT, cluster.folder, env=light), python("-c", KEPT, cluster.folder)
    assert (lightly.stderr, lightly.stdout) == ("", fully.stdout) and "quay" in fully.stdout


@pytest.mark.parametrize(
    "words",
    [
        ("-m", "livesteer", "demo"),
        ("-m", "livesteer", "token", "list"),
        ("-m", "livesteer", "config", "--cflags"),
        ("-m", "livesteer", "history", "--export", "log.jsonl"),
        ("-c", "import livesteer; livesteer.attach()"),
        ("-c", "import livesteer; livesteer.open('run')"),
    ],
)
def test_what_needs_the_full_install_says_so(light, words):
    done = python(*words, env=light)
    assert done.returncode and "pip install ." in done.stderr.splitlines()[-1], done.stderr


def test_its_help_lists_only_its_own_commands(light):
    listed = python("-m", "livesteer", "--help", env=light).stdout.partition("Commands:")[2]
    assert "  gather " in listed and "  gateway " not in listed
