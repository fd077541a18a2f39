"""Real processes of release 0.2.0 beside this one's. Each mix is refused, and the message names both versions."""

from __future__ import annotations

import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

import livesteer
from livesteer.model.cluster import load_cluster
from livesteer.model.release import VERSION
from tests.ports import free_ports
from tests.support import ROOT
from tests.support.deployment import PORTS, Deployment, deployment, until

ROLES = ("gateway", "station", "agent")


@pytest.fixture(scope="module")
def old(tmp_path_factory) -> dict[str, str]:
    """The environment in which Python imports that release."""
    source = tmp_path_factory.mktemp("release")
    archive = subprocess.run(["git", "archive", "f1502234", "src", "native"], cwd=ROOT, capture_output=True, check=True)
    subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
    subprocess.run([sys.executable, source / "native" / "build.py"], check=True)
    return {"PYTHONPATH": str(source / "src")}


@pytest.fixture
def site(tmp_path: Path, old) -> Iterator[Deployment]:
    with deployment(tmp_path) as site:
        site.must(
            "livesteer", "init", "--dir", site.folder, "--port", free_ports(PORTS), "--shm-dir", site.shm, env=old
        )
        yield site


def start_roles(site: Deployment, old: dict[str, str], *of_old: str) -> None:
    for kind in ROLES:
        site.start(kind, "livesteer", kind, "--dir", site.folder, env=old if kind in of_old else None)
        until(lambda kind=kind: "serving" in site.output(kind), kind)


def names_both(text: str) -> bool:
    return "Livesteer 0.2.0 or earlier" in text and VERSION in text


def problem_in_status(site: Deployment) -> livesteer.Status:
    with livesteer.connect(site.folder, timeout=30) as run:
        until(lambda: names_both(" ".join(run.status().needs_person)), "the status to name both versions")
        return run.status()


def test_an_old_agent_is_kept_out_and_a_solver_beside_it_stops_at_its_start(site, old):
    start_roles(site, old, "agent")
    status = problem_in_status(site)
    assert status.versions[status.nodes[0].name] == "0.2.0 or earlier" and status.nodes[0].state == "never seen"
    assert site.solver().wait(60) == 1 and names_both(site.output("solver"))


def test_a_new_gateway_refuses_an_old_solver_at_its_start(site, old):
    start_roles(site, old)
    assert site.solver(**old).wait(60) == 1 and names_both(site.output("solver"))


def test_new_roles_name_old_ranks_that_were_running_already(site, old):
    site.solver(**old)
    until(lambda: list(site.shm.glob("*/rank-*")), "the old solver")
    start_roles(site, old)
    assert problem_in_status(site).ranks_reachable == 0


def test_a_new_agent_leaves_an_old_station(site, old):
    start_roles(site, old, "gateway", "station")
    until(lambda: names_both(site.output("agent")), "the agent to name both versions")


@pytest.mark.parametrize("is_client_old", [True, False])
def test_a_client_and_a_gateway_refuse_each_other(site, old, is_client_old):
    start_roles(site, old, *(() if is_client_old else ROLES))
    code, said = site.call("livesteer", "status", "--dir", site.folder, env=old if is_client_old else None)
    assert code and names_both(" ".join(said.split()))


@pytest.mark.parametrize("is_steered", [True, False])
@pytest.mark.parametrize("old_rank", [0, 1])
def test_ranks_of_two_releases_stop_at_their_start(site, old, old_rank, is_steered):
    program = (sys.executable, "-c", "import livesteer; from mpi4py import MPI; livesteer.attach(MPI.COMM_WORLD)")
    ranks = [("-n", 1, "env", *[f"PYTHONPATH={old['PYTHONPATH']}"] * (it == old_rank), *program) for it in (0, 1)]
    env = {"LIVESTEER_DIR": str(site.folder) * is_steered}
    code, said = site.call("mpiexec", *ranks[0], ":", *ranks[1], env=env, timeout_s=40)
    assert code and names_both(said)


def test_a_solver_names_an_old_agent_that_started_after_it(site, old):
    site.solver()
    until(lambda: list(site.shm.glob("*/rank-*")), "the solver")
    start_roles(site, old, *ROLES)
    until(lambda: names_both(site.output("solver")), "the solver to name both versions", 40)


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_an_old_member_of_the_log_is_named_until_it_is_upgraded(tmp_path, old):
    """It takes part for a minute, and then takes this release's records for damage."""

    def start(index: int, env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        return site.start(f"log{index}", "livesteer", "log", "--dir", site.folder, "--index", index, env=env)

    def named() -> list[str]:
        return [it for it in run.status().needs_person if names_both(it)]

    with deployment(tmp_path) as site:
        options = ("--port", free_ports(PORTS), "--shm-dir", site.shm, "--gateway-hosts", ",".join(["127.0.0.1"] * 3))
        site.must("livesteer", "init", "--dir", site.folder, *options, env=old)
        members = [start(0), start(1, old), start(2)]
        site.role("gateway", "--index", 0)
        until(lambda: all("is a voter" in site.output(f"log{it}") for it in range(3)), "the members to vote")
        with livesteer.connect(site.folder, timeout=30) as run:
            (reason,) = until(named, "the status to name the member", 30)
            assert load_cluster(site.folder).log.endpoints[1] in reason
            site.end(members[1])
            start(1)
            until(lambda: not named(), "the status to clear")
