"""A gather's rate, and each role's CPU seconds a GB, on three cores.

python -m experiments.bulk_scale --tls --ended --streams 2 --streams 64     # links as between machines, and no budget
python -m experiments.bulk_scale --nodes 1 --frames copied                  # paced, with the agent on two ranks' cores
"""

import os
import tempfile
import time
from pathlib import Path

import click
import psutil

import livesteer
from livesteer.launch import LocalCluster, Pins
from livesteer.wire import secure
from tests.bulk.test_between_machines import NO_UNIX_SOCKETS


@click.command(help=__doc__)
@click.option("--gb", default=0.5)
@click.option("--nodes", default=2)
@click.option("--rounds", default=3)
@click.option("--frames", default="lent")
@click.option("--tls", is_flag=True)
@click.option("--ended", is_flag=True)
@click.option("--by-nodes", is_flag=True)
@click.option("--streams", type=int, multiple=True)
def main(gb, nodes, rounds, frames, tls, ended, by_nodes, streams):
    cores = sorted(os.sched_getaffinity(0))
    solver = ["--patches", str(round(gb * 1e9 / 10368)), "--patch-size", "36", "--one-field", "--frames", frames]
    solver += ["--steps", "6"] * ended
    with tempfile.TemporaryDirectory() as folder:
        if tls:
            Path(folder, "sitecustomize.py").write_text(NO_UNIX_SOCKETS)
            os.environ["PYTHONPATH"] = os.pathsep.join([folder, os.environ.get("PYTHONPATH", "")])
            secure._dial_local = lambda keys, address: None
        settings = {"shared_cores": True} | ({"gather_dir": folder} if by_nodes else {})
        pins = Pins(cores[:2], "ranks", stations=cores[2:], gateways=cores[2:])
        sizes = {"nodes": nodes, "ranks": max(nodes, 2), "saltmarsh": solver, "keep_checkpoints": False}
        with (
            LocalCluster(Path(folder, "run"), pins=pins, settings=settings, **sizes) as cluster,
            livesteer.connect(cluster.connection, timeout=60) as run,
        ):
            os.sched_setaffinity(0, cores if ended else cores[2:])
            roles = {role: [cluster.pid(name) for name in cluster.names(role)] for role in ("agent", "gateway")}
            roles["client"] = [os.getpid()]
            while run.status().state != "ended" if ended else (run.status().step or 0) < 20:
                time.sleep(0.5)

            def spent():
                return [sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids) for pids in roles.values()]

            for count in (streams or (None,)) * rounds:
                before, began, ticks = spent(), time.time(), []
                options = {"streams": count, "progress": lambda *_, ticks=ticks: ticks.append(time.time())}
                if by_nodes:
                    out = Path(folder, "level.zarr")
                    size = run["water"].gather("level", out=out, overwrite=True, by_nodes=True, **options).nbytes
                else:
                    size = sum(chunk.value.nbytes for chunk in run["water"].stream("level", **options))
                rate = size / (time.time() - began) / 1e9
                costs = [f"{it} {(b - a) / size * 1e9:.2f}" for it, a, b in zip(roles, before, spent(), strict=True)]
                status = run.status()
                print(f"{count} streams: {rate:.3f} GB/s, pinned in {ticks[0] - began:.1f} s;", *costs, end="; ")
                print(f"step {status.step_s:.2f} s, added {status.overhead:.3f}", flush=True)


if __name__ == "__main__":
    main()
