"""`python -m faults.slurm`: the batch script loses a node, under a real Slurm of this trial's own.

It needs root, and Debian's slurmctld, slurmd, slurm-client and munge. Each node is a network namespace.
"""

from __future__ import annotations

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import click

import livesteer
from faults.site import APART, NETWORK, Site
from faults.stage import ROOT
from livesteer.launch.process_list import live_processes

WAIT_S = 120.0
_CONFIGURATION = """
ClusterName=trial
SlurmctldHost={controller}({network}.1)
SlurmUser=root
AuthInfo=socket={top}/munge.socket,cred_expire=10
StateSaveLocation={top}/state
SlurmdSpoolDir={top}/spool-%n
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SlurmdTimeout=20
"""
# Saltmarsh's own sockets stand in for an MPI that was built for Slurm.
_RANK = """
address() { awk -v host="$1" '$1 == host { print $2 }' addresses; }
first=$(scontrol show hostnames "$SLURM_STEP_NODELIST" | head -n 1)
SALTMARSH_TOKEN=start$LIVESTEER_RESTART exec saltmarsh --ranks "$SLURM_NTASKS" --first-rank "$SLURM_PROCID" \\
    --local-ranks 1 --listen "$(address "$SLURMD_NODENAME")" --coordinator "$(address "$first"):7000" \\
    --steps 0 --patches 96 --patch-size 8 --pace-ms 50 --checkpoint-dir saved --checkpoint-every 50 --resume
"""


def until(condition: Callable[[], Any], what: str) -> None:
    began = time.monotonic()
    while time.monotonic() < began + WAIT_S:
        with suppress(livesteer.SteeringError, FileNotFoundError):
            if condition():
                return print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)
        time.sleep(0.1)
    raise TimeoutError(what)


def start_slurm(site: Site, nodes: list[str]) -> None:
    top = site.top
    lines = [_CONFIGURATION.format(top=top, controller=socket.gethostname().partition(".")[0], network=NETWORK)]
    lines += [f"NodeName={node} NodeAddr={site.addresses[node]} CPUs=3" for node in nodes]
    (top / "slurm.conf").write_text("\n".join([*lines, "PartitionName=all Nodes=ALL Default=YES\n"]))
    site.env["SLURM_CONF"] = str(top / "slurm.conf")
    (top / "munge.key").write_bytes(os.urandom(128))
    (top / "munge.key").chmod(0o600)
    top.chmod(0o711)  # munged requires that
    files = [f"--{kind}-file={top}/munge.{kind}" for kind in ("key", "pid", "seed")]
    site.start("", "munged", ["munged", "--foreground", f"--socket={top}/munge.socket", *files])
    until((top / "munge.socket").exists, "munged is up")
    site.start("", "slurmctld", ["slurmctld", "-D"])
    for node in nodes:
        site.start(node, "slurmd", ["slurmd", "-D", "-N", node])


def lose_a_node(site: Site, shm: str, first: bool, cancel: bool) -> None:
    def slurm(*words: object, **env: str) -> str:
        return subprocess.check_output(list(map(str, words)), env=site.env | env, cwd=site.top, text=True).strip()

    def signal_a_rank(number: int) -> None:
        os.kill(next(it.pid for it in live_processes(site.folder) if it.role == "rank"), number)

    def is_running(attempt: int) -> bool:
        status = run.status()
        return (status.attempt, status.state, status.ranks_reachable) == (attempt, "running", 4)

    start_slurm(site, nodes := site.new_hosts("c", 4))
    until(lambda: slurm("sinfo", "-h", "-o", "%t") == "idle", "the nodes are up")
    options = ["--parsable", "--no-kill", "--nodes=3", "--ntasks-per-node=2", f"--output={site.output('', 'job')}"]
    script = [ROOT / "examples" / "steered.sbatch", "sh", "-c", _RANK]
    job = slurm("sbatch", *options, *script, SPARES="1", RESTARTS="3", RUN=str(site.folder), SHM=shm)
    until(lambda: "From elsewhere" in site.output("", "job").read_text(), "the roles are up")
    with livesteer.connect(site.folder, timeout=WAIT_S) as run:
        until(lambda: is_running(1), "the run is whole")
        run["water"].add("inflow", 1.0).wait()
        site.lose(nodes[0 if first else 1])
        until(lambda: is_running(2), "the run is whole after losing a node")
        run["water"].add("inflow", 10.0).wait()
        until(lambda: first or slurm("squeue", "-h", "-o", "%D") == "2", "Slurm has taken the node from the job")
        signal_a_rank(signal.SIGKILL)
        until(lambda: is_running(3), "the run is whole after losing a rank")
        run["water"].add("inflow", 100.0).wait()
        assert run["water"].min("inflow").value == run["water"].max("inflow").value == 111
    if cancel:
        slurm("scancel", job)
    else:
        signal_a_rank(signal.SIGTERM)
    until(lambda: not slurm("squeue", "-h"), "the job has ended")
    said = site.output("", "job").read_text()
    assert '"checksum"' in said and "Restart 3" not in said and "closing without the log" not in said


@click.command()
@click.option("--first", is_flag=True, help="Lose the node that the script runs on, so that the job is requeued.")
@click.option("--cancel", is_flag=True, help="End with scancel, where otherwise the simulation ends by itself.")
def main(first: bool, cancel: bool) -> None:
    if os.getpid() != 1:
        sys.exit(subprocess.call([*APART, sys.executable, "-m", "faults.slurm", *sys.argv[1:]], cwd=ROOT))
    with tempfile.TemporaryDirectory() as top, tempfile.TemporaryDirectory(dir="/dev/shm") as shm:
        site = Site(Path(top))
        try:
            lose_a_node(site, shm, first, cancel)
        except BaseException:
            subprocess.call(["tail", "-n", "40", site.output("", "slurmctld"), site.output("", "job")])
            raise


if __name__ == "__main__":
    main()
