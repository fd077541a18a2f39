"""`python -m bench stage`: one machine's part in a stage, from its start to its end."""

from __future__ import annotations

import os
import resource
import shutil
import signal
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from bench import report
from bench.desk import fresh_seed
from bench.options import COUNT, FOLDER, SECONDS, take
from bench.setting import Setting
from bench.stage.client import Client
from bench.stage.machine import Machine
from bench.stage.reports import Reports
from bench.stage.script import USUAL_FAULTS, Run, Script
from bench.turns import following
from bench.workload import Load
from livesteer.launch.folder import write_json
from livesteer.launch.hosts import expand_hosts
from livesteer.model.cluster import FILE_NAME, load_cluster

WARM_UP_S = 2.0


@click.command()
@click.option("--dir", "folder", type=FOLDER, required=True, help="From `livesteer init`. It is only read.")
@click.option("--hosts", required=True, help="All machines, such as 'c[001-128],login1'. The last sends the load.")
@click.option("--index", type=click.IntRange(0), required=True, help="This machine's place in --hosts, from 0.")
@click.option("--out", type=FOLDER, required=True, help="For this machine's logs, and the client's results.")
@click.option("--data", type=FOLDER, required=True, help="A local disk, for the command log and the loads' records.")
@click.option("--run", "runs", multiple=True, default=["tuned=standard,turns"], help="CASE[+VARIANT]=PHASE,PHASE...")
@click.option("--faults", default=USUAL_FAULTS, help="What the phase `faults` does, 6 s apart. A freeze lasts 3 s.")
@click.option("--ranks-per-node", type=COUNT, default=32)
@click.option("--ranks", type=COUNT, help="In all, in place of --ranks-per-node.")
@click.option("--patches-per-rank", type=COUNT, default=488)
@click.option("--patch-size", type=COUNT, default=36)
@click.option("--work", type=click.FloatRange(1, 1e4), default=1.0, help="Saltmarsh's, to set the step time.")
@click.option("--pad-ms", type=SECONDS, default=0.0, help="The CPU time of each rank's stencil in the case lockstep.")
@click.option("--collective-ms", type=SECONDS, default=0.0, help="Add this to each collective of the ranks.")
@click.option("--three-calls", is_flag=True, help="End each step with agree, apply and publish, in place of end_step.")
@click.option("--port", type=click.IntRange(1, 65_000), default=7100, help="It takes this port, and some after it.")
def stage(folder: Path, hosts: str, index: int, out: Path, data: Path, runs: list[str], **given: Any) -> None:
    """Run on separate machines. Start this on each, with the same options but for --index, within ten minutes.

    For each --run, every machine starts the roles that the run's folder gives its host. The last machine sends the
    loads, checks the replies, and prints each phase's figures and adds them to results.jsonl. Clocks must agree within
    about 50 ms.

    A case is one of `table`'s, and a variant is scattered, no-bounds, in-place or share. A phase is a load of `table`'s
    with steering on throughout; turns-LOAD for the added step time too; faults-LOAD; or roofline. Alone, those three
    have the standard load. End a phase with /SECONDS to set its length. For example:

    --run tuned=standard,turns/90,upheavals,whole-gather/60 --run ordinary+scattered=standard:800,faults
    """
    cluster, machines = load_cluster(folder), expand_hosts(hosts, distinct=True)
    if index >= len(machines):
        raise click.UsageError(f"--index must be under {len(machines)}, the number of --hosts")
    ranks = given["ranks"] or given["ranks_per_node"] * len(cluster.nodes)
    setting = Setting(patches=ranks * given["patches_per_rank"], **take(Setting, given))
    script = Script(cluster, machines, ranks, given["port"], [Run.parse(it, setting) for it in runs], given["faults"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that what it has started ends too
    files_max = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))
    for place in (data, out):
        place.mkdir(parents=True, exist_ok=True)
    if index == len(machines) - 1:
        print(report.HEADING, flush=True)
    sound = [_play(script, number, index, folder, data, out) for number in range(len(runs))]
    if not all(sound):
        raise click.ClickException("a phase failed, or an answer was wrong")


def _play(script: Script, number: int, index: int, folder: Path, data: Path, out: Path) -> bool:
    """Each run begins from a new copy of the folder, and so with an empty log."""
    data = Path(tempfile.mkdtemp(prefix=f"run{number}-", dir=data)).resolve()
    shutil.copytree(folder, data / "run")
    # Otherwise a lone gateway would take the log over from the first folder, and the next run's copy would be stale.
    write_json(data / "run" / FILE_NAME, replace(script.cluster, written_in=""))
    machine, run = Machine(script, number, index, data, out), script.runs[number]
    if machine.host != script.client[0]:
        machine.serve()
        return True
    processes = max(1, min(8, len(os.sched_getaffinity(0)) - 2))
    base = Load(fresh_seed(), warm_up_s=WARM_UP_S, witness=True, processes=processes)
    reports = Reports(script.hosts, out / f"steps{number}")
    with (
        ThreadPoolExecutor(1) as pool,
        reports.listening(script.client, script.token(number)),
        following(*script.follower) as follower,
    ):
        served = pool.submit(machine.serve)
        try:
            sound = Client(script, run, reports, base, data, out, follower).play()
        except ValueError as error:
            print(f"{run.name} failed: {error}", flush=True)
            sound = False
    served.result()
    return sound
