"""Carries out the runbook's own lines, on hosts that are network namespaces. `test_hosts.py` runs it."""

from __future__ import annotations

import os
import re
import shlex
import signal
import subprocess
import tempfile
from pathlib import Path

import livesteer
from faults.site import END_S, LIVESTEER, Site
from livesteer.launch.hosts import expand_hosts
from livesteer.launch.process_list import live_processes
from tests.support import wait_until
from tests.system.hosts.trials import patiently

PAGE = (Path(__file__).parents[3] / "docs" / "how-to" / "runbook.md").read_text()
START, REPLACE, MOVE = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)


class Operator:
    def __init__(self, site: Site, shm: str) -> None:
        self.site = site
        self.roles: list[subprocess.Popen[bytes]] = []
        self.commands = 0
        for host in expand_hosts("c[1-2],d[1-2],g[1-4],x[1-2]"):
            site.add_host(host)
        # The names are no addresses here, and the tests' cores are too busy for a budget.
        self.extras = {"init": ["--addresses", "addresses", "--shm-dir", shm, "--own-cores", "--budget", 1]}
        self.extras["replace"] = ["--address", site.addresses["g4"]]

    def follow(self, block: str) -> None:
        for line in block.splitlines():
            words, hosts = shlex.split(line, comments=True)[1:], line.partition("# on ")[2]
            if hosts:
                self.roles += [self.site.start(host, words[0], [*LIVESTEER, *words]) for host in expand_hosts(hosts)]
            elif words[-1] == "&":
                at = words.index("mpiexec")
                words[at : at + 1] = self.site.mpiexec
                self.tender = self.site.start("", "tend", [*LIVESTEER, *words[:-1]])
            else:
                self.site.livesteer(*words, *self.extras.get(words[0], []))

    def steer(self, run, attempt_min: int) -> None:
        def is_running() -> bool:
            status = patiently(run.status)
            return status.attempt >= attempt_min and status.state == "running"

        wait_until(is_running, 180.0)
        run["water"].add("inflow", 1.0).wait()
        self.commands += 1
        for view in (run["water"].min, run["water"].max):
            assert patiently(lambda view=view: view("inflow")).value == self.commands

    def end(self) -> None:
        os.kill(next(it.pid for it in live_processes(self.site.folder) if it.role == "rank"), signal.SIGTERM)
        assert self.tender.wait(END_S) == 0
        for role in self.roles:
            role.terminate()
        for role in self.roles:
            role.wait(END_S)


def operate(operator: Operator) -> None:
    site = operator.site
    operator.follow(START)
    with livesteer.connect(site.folder, timeout=180) as run:  # One client lives through it all.
        operator.steer(run, 1)
        site.lose("c1")
        operator.steer(run, 2)
        assert site.hosts("agent") == ["x1", "c2"]
        operator.follow(REPLACE)
        wait_until(lambda: "has been replaced" in site.output("g2", "gateway").read_text())
        wait_until(lambda: "is a voter" in site.output("g4", "log").read_text(), 180.0)
        operator.steer(run, 2)
        operator.end()
        operator.follow(MOVE)
        operator.steer(run, 3)
        operator.end()


if __name__ == "__main__":
    os.environ["SALTMARSH_PACE_MS"] = "100"
    with tempfile.TemporaryDirectory() as top, tempfile.TemporaryDirectory(dir="/dev/shm") as shm:
        try:
            operate(Operator(Site(Path(top)), shm))
        finally:
            subprocess.call(["tail", "-n", "8", *sorted(Path(top, "output").iterdir())])
