"""Desk's mesh, nodes and replies on six cores: one for the ranks, two for the agents, one for the gateway, and two for
the clients. The water stands still, and steps are paced to 25 ms, so this says nothing about added step time.

    python experiments/query/capacity.py queries:4000 tenfold [--budget 1] [--beside 'perf record -p $GATEWAY ...']

It prints, for each load, what was served, how busy each process was, and what the gateway counted.
"""

import os
import subprocess
import time
from collections import Counter
from pathlib import Path

import click
import psutil

from bench.desk import confined, scratch, serving
from bench.phases import Driver
from bench.usage import Usage
from bench.waits import Steps
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins


@click.command()
@click.argument("loads", nargs=-1)
@click.option("--seconds", default=5.0)
@click.option("--nodes", default=4)
@click.option("--patches", default=7800)
@click.option("--regrid-every", default=10**6, help="On one core a regrid takes 150 ms.")
@click.option("--step-ms", default=25)
@click.option("--budget", default=0.05)
@click.option("--seed", default=1)
@click.option("--cell-size", type=int, help="Asks for stations.")
@click.option("--beside", help="A shell command to run meanwhile, with $GATEWAY, $AGENT and $CLIENT as lists of ids.")
def main(loads, seconds, nodes, patches, regrid_every, step_ms, budget, seed, cell_size, beside):
    cores = sorted(os.sched_getaffinity(0))[:6]
    pins = Pins(ranks=cores[:1], agents=cores[1:3], stations=cores[:1], gateways=cores[3:4])
    os.environ["PYTHONPATH"] += f":{Path(__file__).parent.absolute() / 'still'}"
    with scratch(None) as folder:
        solver = [f"--patches={patches}", "--frames=lent", f"--regrid-every={regrid_every}", f"--seed={seed}"]
        solver += [f"--pace-ms={step_ms}", f"--step-log={folder / 'steps'}"]
        sizes = {"nodes": nodes, "ranks": nodes, "cell_size": cell_size}
        cluster = LocalCluster(folder / "run", saltmarsh=solver, pins=pins, budget=budget, **sizes)
        with serving(cluster) as served, confined(cores[4:]):
            base, busy, before = Load(seed, processes=2), {}, Counter()
            driver = Driver(served.connection, lambda: Steps.read(folder / "steps"), folder, base, 1, cores[4:])

            def watch(header):
                pids = {role: served.pids[role] for role in ("gateway", "agent")}
                pids["client"] = [it.pid for it in psutil.Process().children(True) if is_client(it, cores[4:])]
                time.sleep(max(header.measured[0] - time.time(), 0))
                if beside:
                    names = {role.upper(): ",".join(map(str, some)) for role, some in pids.items() if some}
                    subprocess.Popen(["bash", "-c", beside], env=os.environ | names)
                used = {pid: Usage.of(pid).cpu_s for some in pids.values() for pid in some}
                time.sleep(seconds - 0.1)
                for role, some in pids.items():
                    busy[role] = [round((Usage.of(pid).cpu_s - used[pid]) / (seconds - 0.1) * 100) for pid in some]

            for name in loads:
                row = driver.steady(name, seconds, watch, seed).row
                counters = Counter(row["status"].get("counters", {}))
                counts = {key: it - before[key] for key, it in counters.items() if key.startswith(("quer", "batch"))}
                before = counters
                shown = ("served", "served_per_s", "p50", "p99", "served_p99", "ack_p99", "step_ms", "gather_gb_s")
                print(name, *(f"{key} {row[key]}" for key in shown if row.get(key) is not None), f"busy {busy}")
                shares = {key: round(100 * it, 1) for key, it in row["status"].get("shares", {}).items()}
                print("   ", shares, counts, {key[:24]: it for key, it in row["failures"].items()}, flush=True)


def is_client(process, cores):
    return len(process.cpu_affinity()) == 1 and process.cpu_affinity()[0] in cores


if __name__ == "__main__":
    main()
