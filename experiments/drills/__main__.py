"""An operator's drills, which journal/recovery-testing.md describes. Run one from the repository's root:

unshare --net --pid --fork --kill-child --mount-proc python -m experiments.drills two_at_once
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

import livesteer
from experiments.drills.witness import Witness
from faults.site import LIVESTEER, Site
from livesteer.launch.process_list import live_processes
from tests.support import wait_until

SOLVER = [sys.executable, Path(__file__).with_name("solver.py")]


class Drills(Site):
    has_data = is_copied = False

    def say(self, *words) -> int:
        print("$", *words[:6], flush=True)
        return subprocess.call([*LIVESTEER, *map(str, words)], env=self.env, cwd=self.top)

    def init(self, gateways: int, spares: int = 0, *more) -> None:
        words = ["--nodes", ",".join(self.new_hosts("c", 2))]
        for option, stem, number in (("--gateway-hosts", "g", gateways), ("--spares", "x", spares)):
            words += [option, ",".join(self.new_hosts(stem, number))] if number else []
        words += ["--addresses", "addresses", "--shm-dir", shm, "--own-cores", "--budget", 1]
        assert not self.say("init", *more, *words)
        self.roles = []
        for kind in ("log", "gateway", "station", "agent", "spare"):
            for host in self.hosts(kind):
                self.role(host, kind)
        assert not self.say("ready")

    def role(self, host: str, kind: str) -> None:
        words = ["--data", self.disk(host)] if self.has_data and kind in ("log", "gateway", "spare") else []
        if self.is_copied and kind != "agent":
            if not (copy := self.top / f"copy-{host}").exists():
                shutil.copytree(self.folder, copy)
            words += ["--dir", copy]
        self.roles.append(self.start(host, kind, [*LIVESTEER, kind, "--supervise", *words]))

    def tend(self, restarts: int = 3) -> None:
        (self.top / "stop").unlink(missing_ok=True)
        command = [*self.mpiexec, "-f", "run/hosts/agent", "-n", 2, *SOLVER]
        self.tender = self.start("", "tend", [*LIVESTEER, "tend", "--restarts", restarts, "--", *command])

    def begin(self, *init) -> None:
        self.init(*init)
        self.tend()
        self.witness = Witness(self.folder)
        self.flows = self.witness.flows
        self.flows("start")

    def end(self) -> None:
        (self.top / "stop").touch()
        assert self.tender.wait(60) == 0
        for role in self.roles:
            role.terminate()
        for role in self.roles:
            role.wait(60)

    def finish(self) -> None:
        self.witness.stop()
        self.end()
        self.witness.check()

    def lose_all(self) -> None:
        self.tender.kill()
        for host in self.addresses:
            self.cut(host)
        for host in self.addresses:
            self.lose(host)

    def restore(self, gateways: int) -> None:
        self.init(gateways, 0, "--resume", "--from", "backup", "--accept-loss")
        self.tend()

    def two_at_once(self) -> None:
        self.has_data = True
        self.begin(3, 4)
        self.lose(self.hosts("gateway")[0])
        self.lose(self.hosts("agent")[0])
        self.flows("a gateway and a node")
        for host in self.hosts("agent"):
            self.lose(host)
        self.flows("both nodes, and so both stations")

    def spare_dies(self) -> None:
        self.has_data = True
        self.begin(3, 4)
        for kind in ("gateway", "agent"):
            self.lose(old := self.hosts(kind)[0])
            wait_until(lambda: self.hosts(kind)[0] != old, 60)  # noqa: B023
            time.sleep(0.3)
            self.lose(spare := self.hosts(kind)[0])
            wait_until(lambda: self.hosts(kind)[0] != spare, 60)  # noqa: B023
            self.flows(f"a {kind}'s spare dies")
        self.lose(self.hosts("gateway")[1])
        self.flows("another member, with no spare left")

    def lone_gateway(self) -> None:
        self.begin(0, 3)
        self.lose(self.hosts("spare")[0])
        self.cut(old := self.hosts("gateway")[0])
        self.flows("the first node and the first spare")
        self.mend(old)
        time.sleep(8)
        self.flows("it returns")
        print("left there:", [it.cmdline()[-3:] for it in self.processes(old)])

    def by_hand(self) -> None:
        self.has_data = self.is_copied = True
        self.begin(3, 0, "--station-hosts", self.add_host("s"))
        for index, old in enumerate([*self.hosts("gateway"), "s"]):
            (self.cut, self.lose, lambda _: None, self.cut)[index](old)
            (new,) = self.new_hosts("n", 1)
            assert not self.say("replace", old, new, "--address", self.addresses[new])
            for kind in ["station"] if old == "s" else ["log", "gateway"]:
                self.role(new, kind)
            if old != "s":
                wait_until(lambda: "is a voter" in self.output(new, "log").read_text(), 60)  # noqa: B023
            self.flows(f"replaced {old}")
            self.mend(old)
            for kind in ["log", "gateway"] * (index == 1):
                self.role(old, kind)
            time.sleep(4)
            self.flows(f"{old} returns")
            print("left there:", [it.cmdline()[-6:] for it in self.processes(old)])
        assert not self.say("backup", "backup")

    def moves(self) -> None:
        self.has_data = True
        self.begin(3)
        self.lose(old := self.hosts("gateway")[0])
        shutil.rmtree(self.disk(old))
        self.flows("one of three")
        for gateways in (1, 3):
            self.end()
            print("without --data:", self.say("backup", "other"))
            assert not self.say("backup", "backup", "--data", self.disk(self.hosts("gateway")[-1]))
            self.restore(gateways)
            self.flows(f"moved to {gateways}")

    def crash_and_move(self) -> None:
        self.begin(1)
        for gateways in (3, 1):
            self.lose_all()
            assert not self.say("backup", "backup")
            (self.top / "saved.json").unlink(missing_ok=True)  # So every array is needed again.
            self.restore(gateways)
            self.flows(f"crashed, and moved to {gateways}", 100)

    def old_backup(self) -> None:
        self.begin(3)
        assert not self.say("backup", "backup")
        time.sleep(3)
        self.end()
        self.restore(1)
        self.flows("an old backup", only=["asker"])
        time.sleep(5)
        assert not self.say("command", "book", "note", "who=new", "number=1")

    def wrong_backup(self) -> None:
        self.begin(1)
        assert not self.say("backup", "backup")
        time.sleep(6)
        self.witness.stop()
        self.end()
        assert not self.say("backup", "newer")
        (self.top / "saved.json").rename(self.top / "newer.json")
        self.restore(1)
        with livesteer.connect(self.folder, timeout=30) as run:
            wait_until(lambda: run.status().state == "running", 60)
            run["book"].note("between", 1).wait()
            self.end()
            (self.top / "newer").rename(self.top / "backup")
            (self.top / "newer.json").rename(self.top / "saved.json")
            self.restore(1)
            wait_until(lambda: run.status().state == "running", 60)
            with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
                run["book"].note("between", 2)

    def put_back(self) -> None:
        """The earlier cluster.json is put back, as `init` advises, but only after the restored run has acked."""
        self.begin(1)
        assert not self.say("backup", "backup")
        time.sleep(3)
        self.witness.stop()
        self.end()
        (self.top / "saved.json").rename(self.top / "newer.json")
        self.restore(1)
        with livesteer.connect(self.folder, timeout=30) as run:
            wait_until(lambda: run.status().state == "running", 60)
            run["book"].note("between", 1).wait()
            self.end()
            min(self.folder.glob("cluster-*.json"), key=lambda it: len(it.name)).rename(self.folder / "cluster.json")
            assert not self.say("backup", "backup")
            (self.top / "newer.json").rename(self.top / "saved.json")
            self.restore(1)
            wait_until(lambda: run.status().state == "running", 60)
            with pytest.raises(livesteer.BadRequest, match="backup that lacks"):
                run["book"].note("between", 2, timeout=5)

    def failing_node(self) -> None:
        self.begin(1, 2, "--station-hosts", self.add_host("s"))
        (process,) = self.processes(spare := self.hosts("spare")[0])
        process.suspend()
        self.lose(self.hosts("agent")[1])
        wait_until(lambda: spare in self.hosts("agent"), 60)
        process.kill()
        self.flows("a spare that was to be only a node died as it took over", 100)
        assert spare not in self.hosts("agent")

    def tend_is_cut_off(self) -> None:
        self.begin(1, 2)
        self._ip("", "route add blackhole 192.0.2.0/25")
        time.sleep(12)
        self._ip("", "route del blackhole 192.0.2.0/25")
        assert not (said := self.output("", "tend").read_text()), said
        self.flows("tend's own host was cut off")

    def empty_spare(self) -> None:
        self.begin(1, 3)
        for process in self.processes(self.hosts("spare")[0]):
            process.kill()
        self.lose(self.hosts("gateway")[0])
        self.flows("the first spare's process had died")

    def failing_spare(self) -> None:
        self.begin(1, 2)
        (process,) = self.processes(spare := self.hosts("spare")[0])
        process.suspend()
        self.lose(self.hosts("gateway")[0])
        wait_until(lambda: self.hosts("gateway") == [spare], 60)
        process.kill()
        self.flows("the spare's process died as it took over", 100)

    def two_members(self) -> None:
        self.begin(3, 3)
        for host in (two := self.hosts("gateway")[:2]):
            self.cut(host)
        time.sleep(15)
        self.flows("no quorum", only=["asker"])
        self.mend(two[1])
        wait_until(lambda: two[0] not in self.hosts("gateway"), 60)
        self.flows("one of the two returns")
        time.sleep(10)
        self.flows("later")
        assert two[1] in self.hosts("gateway"), self.output("", "tend").read_text()

    def lone_data(self) -> None:
        self.has_data = True
        self.begin(1, 1)
        self.lose(old := self.hosts("gateway")[0])
        time.sleep(10)
        self.flows("its log is left behind", only=["asker"])
        print("status", self.say("status"))
        for process in self.processes(new := self.hosts("gateway")[0]):
            process.kill()
        shutil.copytree(self.disk(old), self.disk(new), dirs_exist_ok=True)
        self.role(new, "gateway")
        self.flows("its log is copied")

    def local(self) -> None:
        (self.top / "unsaved").touch()
        del self.env["UCX_TLS"], self.env["HYDRA_LAUNCHER"]
        words = ["run", "--restarts", 3, "--ranks", 2, "--budget", 1, "--shm-dir", shm, "--", *SOLVER]
        self.tender, self.roles = self.start("", "run", [*LIVESTEER, *words]), []
        wait_until((self.folder / "connection.json").exists, 60)
        self.witness = Witness(self.folder)
        self.witness.flows("start")
        for names in (["rank1"], ["rank0", "gateway0"], ["rank1", "agent0"]):
            for process in live_processes(self.folder):
                if process.name in names:
                    os.kill(process.pid, signal.SIGKILL)
            time.sleep(1)
            self.witness.flows(f"killed {names}")
            (self.top / "unsaved").unlink(missing_ok=True)
            time.sleep(3)


with tempfile.TemporaryDirectory() as top, tempfile.TemporaryDirectory(dir="/dev/shm") as shm:
    drills = Drills(Path(top))
    try:
        getattr(drills, sys.argv[1])()
        drills.finish()
    finally:
        if sys.argv[2:]:
            shutil.copytree(Path(top, "output"), sys.argv[2], dirs_exist_ok=True)
        drills.lose_all()
