"""`python -m faults.week`: a week's troubles in some minutes, under the standard load.

The run loses a machine of each role in turn, and then moves to new hosts again and again, between both stores. It is
operated only by the commands of the manual's runbook. What clients saw is checked as in any trial, and records, a track
and alarms are in force throughout.
"""

from __future__ import annotations

import dataclasses
import json
import os
import secrets
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import click
import msgspec

import livesteer
from bench.waits import Steps
from bench.workload import Grid
from faults import checks, recovery
from faults.clients import Crowd
from faults.keeping import Keeping
from faults.network import Network
from faults.record import Attempt, Fault, Trial
from faults.site import APART, END_S, LIVESTEER, Site
from faults.stage import RECOVERY_S, ROOT, Setting, Stage, stalls
from livesteer.launch.system import ONE_THREAD
from livesteer.launch.topology import KINDS
from livesteer.log.records import decode_record
from livesteer.model.cluster import load_cluster

CALM_S = 2.0  # of load after each recovery


class Week(Stage):
    """A stage whose roles are on separate machines, with `livesteer tend` for an operator."""

    def __init__(self, site: Site, shm: Path, setting: Setting) -> None:
        self.site = site
        self.folder = site.top
        self.setting = setting
        self.network = Network()
        self.trial = Trial(Grid((0, 0, 0, 0), (0, 0)), setting.nodes)
        self.nodes_by_attempt: list[list[str]] = []
        self._shm = shm
        self._roles: list[tuple[str, subprocess.Popen[bytes]]] = []

    @property
    def cluster(self) -> Any:
        return SimpleNamespace(cluster=load_cluster(self.site.folder), connection=self.site.folder / "connection.json")

    def connect(self, gateway: int | None = None, timeout: float = 2.0) -> Any:
        known = json.loads(self.cluster.connection.read_text())
        urls = known["gateways"] if gateway is None else known["gateways"][gateway]
        return livesteer.connect(urls, token=known["token"], timeout=timeout)

    def start_job(self, number: int, gateways: int, spares: int) -> None:
        """On hosts that the run has never seen. A lone gateway is on the first node, with its log in the folder."""
        site, trial = self.site, self.trial
        self.setting = dataclasses.replace(self.setting, gateways=gateways)
        hosts = {"nodes": site.new_hosts("c", self.setting.nodes), "spares": site.new_hosts("x", spares)}
        if gateways > 1:
            hosts |= {"gateway-hosts": site.new_hosts("g", gateways), "station-hosts": site.new_hosts("s", 2)}
        words = [f"--{name}={','.join(names)}" for name, names in hosts.items() if names]
        words += ["--resume", "--from", "backup"] if number else ["--budget", self.setting.budget, "--own-cores"]
        began = time.monotonic()
        site.livesteer("init", *words, "--addresses", "addresses", "--shm-dir", self._shm)
        for kind in (*KINDS, "spare"):
            for host in site.hosts(kind):
                self.start_role(kind, host)
        site.livesteer("ready")
        solver = [sys.executable, "-m", "saltmarsh", *self.saltmarsh_options(), "--steps", 0, "--resume"]
        solver += ["--checkpoint-dir", "checkpoints", "--pid-file", "ranks.json"]
        launcher = [*site.mpiexec, "-f", "run/hosts/agent", "-n", self.setting.ranks]
        tend = [*LIVESTEER, "tend", "--restarts", 5, "--", *launcher, *solver]
        self._tender = site.start("", f"job{number}", tend)
        self._output = site.output("", f"job{number}")
        self.await_attempt()
        self.note("a move, from init until the run is whole", time.monotonic() - began)
        with self.connect(timeout=RECOVERY_S) as run:
            trial.grid = Grid(tuple(run[self.MESH].spec.domain), tuple(run[self.MESH].spec.cells))

    def start_role(self, kind: str, host: str, *options: str) -> None:
        has_disk = self.setting.gateways > 1 and kind in ("log", "gateway", "spare")
        argv = [*LIVESTEER, kind, "--supervise", *options, *["--data", self.site.disk(host)] * has_disk]
        self._roles.append((kind, self.site.start(host, kind, argv)))

    def await_attempt(self) -> None:
        self.trial.attempts.append(Attempt(self.setting.ranks))
        self.wait(self.ailment)
        self.nodes_by_attempt.append(self.site.hosts("agent"))

    def rank(self, number: int) -> int:
        return int(json.loads((self.folder / "ranks.json").read_text())[number]["pid"])

    def end_run(self) -> None:
        attempt, tender, output = self.trial.attempts[-1], self._tender, self._output
        attempt.stopped = time.time()
        os.kill(self.rank(0), signal.SIGTERM)
        self.expect(tender.wait(END_S) == 0, f"a job ended with status {tender.returncode}; see {output}")
        lines = output.read_text().splitlines()
        summary = json.loads([line for line in lines if line.startswith("{")][-1])
        attempt.steps, attempt.checksum = summary["steps"], summary["checksum"]
        self.expect(
            not any("closing without the log" in line for line in lines), "the ranks lost track of the gateways"
        )

    def back_up_and_leave(self, is_live: bool) -> None:
        """Only the backup, the checkpoint and the folder's small files are left."""
        site = self.site
        if is_live:
            site.livesteer("backup", "backup")
        for kinds in (("agent", "station", "gateway"), ("spare", "log")):
            ending = [process for kind, process in self._roles if kind in kinds]
            for process in ending:
                process.terminate()
            for process in ending:
                process.wait(END_S)
        if not is_live:
            for host in site.hosts("log"):
                shutil.copytree(site.disk(host), site.disk("login"), dirs_exist_ok=True)
            site.livesteer("backup", "backup", *["--data", site.disk("login")] * bool(site.hosts("log")))
        for disk in (*(self.folder / "disks").iterdir(), site.folder / "runs"):
            shutil.rmtree(disk, ignore_errors=True)

    @contextmanager
    def fault(self, kind: str, role: str, name: str) -> Iterator[None]:
        """One that no rank should notice."""
        self.trial.faults.append(
            fault := Fault(
                kind, "lone " * (self.setting.gateways == 1) + role, name, time.time(), alone=True, spare=True
            )
        )
        print(f"{time.strftime('%X')} {role} {name}: {kind}", flush=True)
        yield
        self.wait(lambda: f"{name} is still in the run" if name in self.site.hosts(role) else None)
        self.wait(self.ailment)
        fault.healed = time.time()
        self.note(f"{fault.role} {kind}, until its successor is sound", fault.healed - fault.begun)
        time.sleep(CALM_S)

    @contextmanager
    def death(self, what: str) -> Iterator[None]:
        self.trial.faults.append(fault := Fault("kill", "rank", what, time.time()))
        print(f"{time.strftime('%X')} {what}", flush=True)
        yield
        self.await_attempt()
        fault.healed = time.time()
        stepped_at = max(until for _, until in stalls(self.folder / "steps"))
        self.note(f"{what}, until the next step", stepped_at - fault.begun)
        time.sleep(CALM_S)
        self.wait(self.ailment)

    def lose(self, host: str) -> None:
        self.site.lose(host)
        shutil.rmtree(self.site.disk(host), ignore_errors=True)

    def await_end_of(self, host: str, kind: str) -> None:
        def obstacle() -> str | None:
            left = [it for it in self.site.processes(host) if kind in Path(f"/proc/{it.pid}/cmdline").read_text()]
            return f"{host} has been replaced, and its {kind} still runs" if left else None

        self.wait(obstacle)


def lose_a_station(week: Week) -> None:
    with week.fault("lost", "station", host := week.site.hosts("station")[0]):
        week.lose(host)


def lose_the_logs_leader(week: Week) -> None:
    """Its host has a gateway too."""
    week.wait(week.ailment)
    with week.fault("lost", "gateway", host := week.site.hosts("log")[int((week.leader() or "log0")[3:])]):
        week.lose(host)


def cut_off_a_gateway_that_returns(week: Week) -> None:
    with week.fault("cut off", "gateway", host := min(week.site.hosts("gateway"))):
        week.site.cut(host)
    with week.fault("returned", "gateway", host):
        week.site.mend(host)
        week.await_end_of(host, "gateway")


def replace_a_live_gateway_by_hand(week: Week) -> None:
    site = week.site
    (new,) = site.new_hosts("y", 1)
    with week.fault("replaced by hand", "gateway", host := min(site.hosts("gateway"))):
        site.livesteer("replace", host, new, "--address", site.addresses[new])
        for kind in (kind for kind in KINDS if new in site.hosts(kind)):
            week.start_role(kind, new)
        week.await_end_of(host, "gateway")


def hand_a_live_gateway_over(week: Week) -> None:
    """The new host loads its roles first."""
    site = week.site
    (new,) = site.new_hosts("z", 1)
    with week.fault("handed over", "gateway", host := min(site.hosts("gateway"))):
        week.start_role("spare", new, "--replace", host, "--address", site.addresses[new])
        week.await_end_of(host, "gateway")


def kill_a_rank(week: Week) -> None:
    with week.death("a rank killed"):
        os.kill(week.rank(1), signal.SIGKILL)


def lose_a_node(week: Week) -> None:
    with week.death("a node lost"):
        week.lose(week.site.hosts("agent")[-1])


def cut_off_a_node_that_returns(week: Week) -> None:
    with week.death("a node cut off" if week.setting.gateways > 1 else "the first node cut off"):
        week.site.cut(host := week.site.hosts("agent")[0])
    week.site.mend(host)
    time.sleep(CALM_S)


def lose_the_first_node(week: Week) -> None:
    with week.death("the first node lost, with gateway and station"):
        week.lose(week.site.hosts("agent")[0])


Trouble = Callable[[Week], None]
TROUBLES: list[list[Trouble]] = [  # of the first jobs; the even ones have three gateways, and the odd ones one
    [
        lose_a_station,
        lose_the_logs_leader,
        lose_a_node,
        kill_a_rank,
        cut_off_a_node_that_returns,
        cut_off_a_gateway_that_returns,
        replace_a_live_gateway_by_hand,
        hand_a_live_gateway_over,
    ],
    [lose_the_first_node, cut_off_a_node_that_returns, replace_a_live_gateway_by_hand, hand_a_live_gateway_over],
]


def _log_as_left_by(attempt: int, backup: Path) -> Path:
    """Nobody was there to export the log between two attempts, so this cuts a copy of the last backup short."""
    path = Path(shutil.copy(backup, backup.with_name(f"attempt{attempt}.sqlite")))
    with closing(sqlite3.connect(path)) as database, database:
        for position, stored in database.execute("SELECT position, record FROM records ORDER BY position").fetchall():
            if (control := decode_record(stored, position).control) and control.attempt > attempt:
                database.execute("DELETE FROM records WHERE position >= ?", [position])
                break
    return path


def live(top: Path, shm: Path, setting: Setting, moves: int, only: tuple[str, ...] = ()) -> Trial:
    week = Week(Site(top), shm, setting)
    with ExitStack() as load:  # The same clients stay through all jobs.
        for number in range(moves + 1):
            troubles = [it for it in (TROUBLES[number:] or [[]])[0] if it.__name__ in only or not only]
            print(f"{time.strftime('%X')} job {number}", flush=True)
            if number:
                week.back_up_and_leave(is_live=number % 4 < 2)
            week.start_job(number, 1 if number % 2 else 3, min(len(troubles), 5))
            if not number:
                with week.connect(timeout=RECOVERY_S) as run:
                    keeping = Keeping(run, week.trial.grid)
                load.enter_context(week.loaded())
            time.sleep(2 * CALM_S)
            for trouble in troubles:
                trouble(week)
            week.end_run()
            time.sleep(CALM_S / 2)  # for gateways to store the last steps
            with week.connect(timeout=RECOVERY_S) as run:
                found = list(keeping.check(run, week.trial.attempts[-1].steps))
            week.trial.violations += found
            print(keeping.summary, *found, sep="\n", flush=True)
    week.trial.history = week.history()
    week.trial.own = keeping.own(week.trial.history)
    week.back_up_and_leave(is_live=False)
    trial = week.trial
    trial.stalls = stalls(top / "steps")
    for number, attempt in enumerate(trial.attempts, 1):
        attempt.log = str(_log_as_left_by(number, top / "backup"))
    for read in trial.reads:  # The checks know nodes by their places in the list.
        names = {host: f"node{at}" for at, host in enumerate(week.nodes_by_attempt[read.attempt - 1])}
        read.missing = [msgspec.structs.replace(gap, node=names.get(gap.node, gap.node)) for gap in read.missing]
    return trial


def report(trial: Trial, steps: Steps, verdict: checks.Verdict) -> None:
    print("\nLongest wait in seconds: query, ack, applied")
    for cost in recovery.costs(trial, steps, 3):
        print(f"  {cost.what:60}{cost.query_s:7.2f}{cost.ack_s:7.2f}{cost.applied_s:7.2f}")
    print("Seconds: least, most")
    for what, values in trial.timings.items():
        print(f"  {what:67}{min(values):7.1f}{max(values):7.1f}")
    print("Queries:", dict(Counter(it.status for it in trial.reads)))
    print("Commands:", dict(Counter(it.code if it.status == "refused" else it.status for it in trial.sent)))
    print(*verdict.violations[:20], sep="\n")
    print(f"{len(trial.attempts)} attempts, {verdict.replayed} replies replayed: {len(verdict.violations)} violations.")


@click.command(context_settings={"show_default": True})
@click.option("--seed", type=click.IntRange(0), help="By default a new one.")
@click.option("--moves", type=click.IntRange(0, 30), default=14)
@click.option("--rate", type=click.FloatRange(1), default=400.0, help="Queries a second.")
@click.option("--budget", type=click.FloatRange(0, 1, min_open=True), default=Setting.budget)
@click.option("--only", type=click.Choice([it.__name__ for job in TROUBLES for it in job]), multiple=True)
@click.option("--out", type=click.Path(path_type=Path, resolve_path=True), help="Keep all files in this new folder.")
def main(seed: int | None, moves: int, rate: float, budget: float, only: tuple[str, ...], out: Path | None) -> None:
    """Lose machines and move the run, in network namespaces. It needs `unshare`, `ip`, etcd and MPICH."""
    if os.getpid() != 1:
        sys.exit(
            subprocess.call(
                [*APART, sys.executable, "-m", "faults.week", *sys.argv[1:]], cwd=ROOT, env=os.environ | ONE_THREAD
            )
        )
    seed = secrets.randbelow(10**6) if seed is None else seed
    print(f"Seed {seed}", flush=True)
    setting = Setting(Crowd(seed, rate, writers=1, writer_rate=2.0), nodes=2, work=1.0, step_s=0.1, budget=budget)
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory(dir="/dev/shm") as shm:
        (top := out or Path(scratch) / "week").mkdir(parents=True)
        trial = live(top, Path(shm), setting, moves, only)
        (top / "trial.msgpack").write_bytes(msgspec.msgpack.encode(trial))
        verdict = checks.check(trial, setting)
        report(trial, Steps.read(top / "steps"), verdict)
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    main()
