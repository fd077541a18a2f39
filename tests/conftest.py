"""Fixtures that tests of every area share."""

from __future__ import annotations

import gc
import os
import sysconfig
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from livesteer.launch import LocalCluster, claims
from livesteer.launch.supervisor_process import tail
from livesteer.launch.system import ONE_THREAD
from tests import ports
from tests.support import ROOT, descriptors
from tests.support.deployment import Deployment, deployment

os.environ.update(ONE_THREAD)
os.environ["MPIR_CVAR_ENABLE_HEAVY_YIELD"] = "1"  # MPICH then sleeps while it waits, where it would spin
os.environ["PATH"] = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path(), str(ROOT / ".tools/bin")])
# Tests play several machines on one, and unpack one stored run many times. So by default they have no state folder.
os.environ["XDG_STATE_HOME"] = os.devnull
for name in ("LIVESTEER_DIR", "LIVESTEER_NODE"):  # a test must never join the developer's own run
    os.environ.pop(name, None)
os.environ.pop("SSH_CONNECTION", None)  # It decides whether a link to the console is to https://.
descriptors.watch_owners()

# Most tests need only that Saltmarsh is running. At full speed it would take the cores from the tests themselves.
PACE_MS = 50
# But a pause leaves each fault fewer steps and regrids to meet. So these have none.
UNPACED = (
    *("tests/faults/", "tests/bulk/test_faults.py", "tests/bulk/test_scatter.py", "tests/system/test_promises.py"),
    *("tests/client/test_real_cluster.py", "tests/overload/", "tests/bench/"),
)


def pytest_configure(config: pytest.Config) -> None:
    """Linux shares cores out by session. In one, all workers together would get no more than a single simulation."""
    if hasattr(config, "workerinput"):
        os.setsid()
        keep_ports_apart(int(config.workerinput["workerid"].removeprefix("gw")))


def keep_ports_apart(worker: int) -> None:
    """A run that has ended holds no ports until it is resumed, so no other worker's cluster may pick among them."""
    first = 16_384 + 1024 * (worker % 16)
    claims.PORTS = range(first, first + 1024)
    os.environ["LIVESTEER_TEST_PORTS"] = f"{first}-{first + 1024}"


def pytest_collection_finish() -> None:
    """Keep the modules out of the collections that hundreds of tests end with."""
    gc.freeze()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    os.environ["SALTMARSH_PACE_MS"] = str(0 if item.nodeid.startswith(UNPACED) else PACE_MS)


def pytest_runtest_logfinish() -> None:
    ports.reserved.close()
    descriptors.close_abandoned()


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Deployment]:
    """A place for a run that the test sets up by hand."""
    with deployment(tmp_path) as made:
        yield made


@pytest.fixture
def roles(site: Deployment) -> None:
    """Gives the site a run with a large budget, and starts its gateway, station and agent."""
    site.init("--budget", 0.5)
    site.roles()


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., LocalCluster]]:
    """Starts a LocalCluster with the given options, and ends it with the test.

    What its processes printed is shown if the test fails.
    """
    folders: list[Path] = []
    with ExitStack() as stack:

        def start(folder: Path | None = None, **options: Any) -> LocalCluster:
            folders.append(folder or tmp_path / f"run{len(folders)}")
            return stack.enter_context(LocalCluster(folders[-1], **options))

        yield start
    for folder in set(folders):
        for output in sorted(folder.glob("runs/*/output/*.log")):
            print(tail(output))
