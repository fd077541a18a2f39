"""What a query costs each role, on four cores: one for all ranks, one for the agents, one for the gateway and any
station, and one for the clients.

    python experiments/query/cost.py [--rate 400] [--count bytecodes|us] [-- SALTMARSH OPTIONS]

Runs in turn differ by a quarter. So to compare two commits, run this in both at the same time, on the same cores.
`--count` goes by function instead. Bytecodes have no noise.
"""

import json
import os
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np

from bench.desk import confined, scratch, serving
from bench.load import run_load
from bench.usage import Usage
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins

ROLES = ("gateway", "station", "agent")


@click.command()
@click.option("--rate", default=400)
@click.option("--seconds", default=10.0)
@click.option("--nodes", default=4)
@click.option("--seed", default=1)
@click.option("--cell-size", type=int, help="Asks for stations.")
@click.option("--at", "start_at", default=0.0, help="The Unix time at which to begin, for runs at the same time.")
@click.option("--count", type=click.Choice(["bytecodes", "us"]))
@click.option("--beside", help="A shell command to run meanwhile, with $GATEWAY, $AGENT and $CLIENT as process ids.")
@click.argument("options", nargs=-1)
def main(rate, seconds, nodes, seed, cell_size, start_at, count, beside, options):
    cores, used = sorted(os.sched_getaffinity(0))[-4:], {}
    pins = Pins(ranks=cores[:1], agents=cores[1:2], stations=cores[2:3], gateways=cores[2:3])
    with scratch(None) as folder:
        if count:
            os.environ["PYTHONPATH"] += f":{Path(__file__).parent.absolute() / 'probe'}"
            os.environ["COUNTS"], os.environ["PROBE"] = str(folder), count
        solver = ["--patches=600", "--frames=lent", "--regrid-every=4", f"--seed={seed}", *options]
        given = {"cell_size": cell_size} if cell_size else {}
        cluster = LocalCluster(
            folder / "run", nodes=nodes, ranks=2 * nodes, saltmarsh=solver, pins=pins, budget=1.0, **given
        )

        def watch(header):
            import multiprocessing

            pids = {role: served.pids[role] for role in ROLES}
            pids["client"] = [it.pid for it in multiprocessing.active_children()]
            for sign, at in zip((-1, 1), header.measured, strict=True):
                time.sleep(max(at - time.time(), 0))
                for role, some in pids.items():
                    used[role] = used.get(role, 0) + sign * sum(Usage.of(pid).cpu_s for pid in some)
                    for pid in some if count else ():
                        os.kill(pid, signal.SIGRTMIN)
                if beside and sign < 0:
                    names = {role.upper(): str(some[0]) for role, some in pids.items() if some}
                    subprocess.Popen(["bash", "-c", beside], env=os.environ | names)
            used["pids"] = pids

        with serving(cluster) as served, confined(cores[3:]):
            load = Load(seed, seconds, rate=rate, clients=max(40, rate // 10), command_rate=0, processes=1)
            wait = lambda: time.sleep(max(start_at - time.time(), 0))  # noqa: E731
            record = run_load(served.connection, load, folder / "load", cores[3:], watch, wait)
            time.sleep(0.3)
        begin, end = record.header.measured
        asked = [it for it in record.asked if begin <= it.due < end]
        pids = used.pop("pids")
        if count:
            for role, some in pids.items():
                print_counts(role, [folder / str(pid) for pid in some], len(asked))
        else:
            print_times(asked, used, end - begin)


def print_times(asked, used, seconds):
    good = [it for it in asked if it.status == "ok"]
    steps = max(it.step for it in good) - min(it.step for it in good)
    cpu = {role: round(used[role] / len(asked) * 1e6) for role in ROLES}
    waits = {"all": [it.done - it.due for it in good]}
    for it in good:
        waits.setdefault(it.question.kind, []).append(it.done - it.due)
    medians = {kind: round(float(np.median(some)) * 1e6) for kind, some in sorted(waits.items())}
    print(f"CPU {cpu} = {sum(cpu.values())} us; medians {medians}; p99 {np.quantile(waits['all'], 0.99) * 1e6:.0f};")
    print(f"    {len(good)} of {len(asked)} served; {seconds / steps * 1e3:.0f} ms steps")


def print_counts(role, paths, queries):
    calls, bytecodes = Counter(), Counter()
    for path in filter(Path.exists, paths):
        for name, called, run in json.loads(path.read_text()):
            calls[name] += called / queries
            bytecodes[name] += run / queries
    print(f"== {role}: {calls.total():.0f} calls and {bytecodes.total():.0f} {os.environ['PROBE']} a query")
    for name, run in bytecodes.most_common():
        if run >= bytecodes.total() / 400:
            print(f"{calls[name]:6.2f} {run:6.1f}  {name}")


if __name__ == "__main__":
    main()
