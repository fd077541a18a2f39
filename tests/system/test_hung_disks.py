"""A disk may hang for minutes, as NFS and Lustre do. strace shows what touches one, and makes it hang."""

from __future__ import annotations

import json
import os
import re
import shutil
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
import pytest

import livesteer
from tests.support.deployment import Deployment, deployment, until

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not on the PATH")


def trace(site: Deployment, name: str, pid: int, *options: str):
    tracer = site.start(f"tracer of {name}", "strace", "-o", site.home / f"{name}.calls", *options, "-p", pid)
    until(lambda: "attached" in site.output(f"tracer of {name}") or tracer.poll() is not None, "strace")
    if tracer.poll() is not None:
        pytest.skip(f"strace may not attach here: {site.output(f'tracer of {name}')}")
    return tracer


def get(site: Deployment, path: str) -> tuple[int, str]:
    place = json.loads((site.folder / "connection.json").read_text())
    request = urllib.request.Request(place["gateways"][0] + path, headers={"Authorization": f"Bearer {place['token']}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read().decode()


def use_every_feature(site: Deployment, run) -> None:
    plate = run["plate"]
    assert not run.orders()
    plate.scatter("heat", np.random.default_rng(1).random((256, 256))).wait()
    run.record("gauge", "plate", "probe", {"field": "heat", "at": (0.5, 0.5)}).wait()
    plate.track("peak", "heat", how="max", shape=(8, 8)).wait()
    run.alarm("hot", "plate", "max", {"field": "heat"}, above=0.5).wait()
    until(lambda: len(run.series("gauge").steps) > 3, "records")
    assert plate.tracked("peak").complete and plate.gather("heat") and run.history() and run.status(nodes=True)
    site.must("livesteer", "token", "add", "ann", "--dir", site.folder, "--out", site.home / "ann.json")
    with livesteer.connect(site.home / "ann.json") as other:
        assert other["plate"].max("heat").complete
    site.must("livesteer", "token", "revoke", "ann", "--dir", site.folder)
    assert [get(site, it)[0] for it in ("/", "/metrics", "/api/health", "/api/objects")] == [200] * 4


@pytest.mark.parametrize("gateways", [1, 3])
def test_no_event_loop_touches_the_runs_folder_or_its_output(tmp_path, gateways):
    """Without -f, strace follows only the main thread, and with -y it gives each descriptor's path."""
    if gateways > 1 and not shutil.which("etcd"):
        pytest.skip("etcd is not on the PATH")
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * gateways), "--budget", 0.5)
        roles = {f"gateway{it}": site.role("gateway", "--index", it, name=f"gateway{it}") for it in range(gateways)}
        for index in range(gateways if gateways > 1 else 0):
            site.role("log", "--index", index, name=f"log{index}")
        roles |= {"station": site.role("station", "--index", 0), "agent": site.role("agent")}
        site.solver()
        with site.connect(timeout=120) as run:
            for name in roles:
                until(lambda name=name: "serving" in site.output(name), name)
            tracers = [trace(site, name, it.pid, "-y", "-s0", "-e", "trace=%file,%desc") for name, it in roles.items()]
            use_every_feature(site, run)
            site.kill(roles["station"])  # The others write about that.
            site.role("station", "--index", 0)
            run["tally"].command("note", number=1).wait()
            site.end(*tracers)
    ours = re.compile(f'(?<!AT_FDCWD)[<"]{re.escape(str(tmp_path))}/|console/static')
    for name in roles:
        calls = Path(tmp_path / f"{name}.calls").read_text().splitlines()
        assert any("epoll" in it for it in calls)
        assert not [it for it in calls if ours.search(it)][:10], name


@pytest.mark.parametrize(
    ("calls", "named", "is_served"),
    [("fsync,fdatasync", "a sync of the command log", False), ("statfs", "this gateway's data folder", True)],
)
def test_a_call_that_hangs_is_named_while_queries_go_on(tmp_path, calls, named, is_served):
    with deployment(tmp_path) as site:
        site.init()
        gateway, *_ = site.roles()
        site.solver()
        with site.connect() as run:
            run["tally"].command("note", number=1).wait()
            holding = "-f", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={10**9}"
            tracer = trace(site, "gateway", gateway.pid, *holding)
            if not is_served:
                with pytest.raises(livesteer.Unavailable):
                    run["tally"].command("note", number=2, timeout=1)
            until(lambda: any(named in it for it in run.status().needs_person), "the status to name it")
            assert run["plate"].max("heat").complete
            assert get(site, "/api/health")[0] == (200 if is_served else 503)
            assert site.call("livesteer", "status", "--health", "--dir", site.folder)[0] == (0 if is_served else 3)
            os.kill(tracer.pid, 9)
            until(lambda: not run.status().needs_person, "the problem to pass")
            run["tally"].command("note", number=3).wait()
            metrics = get(site, "/metrics")[1]
    assert 'livesteer_query_wait_seconds_count{outcome="served"} 1.0' in metrics
    assert re.search(r'livesteer_ack_wait_seconds_bucket{le="\+Inf",outcome="served"} [2-9]', metrics)
