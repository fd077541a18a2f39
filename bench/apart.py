"""`python -m bench apart`: a stage whose machines are network namespaces, with four ranks on each core.

It shows on one machine what loopback and a core for each rank hide: packets that cost the ranks' cores, and a fixed
cost for each rank that a core pays four times.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click

from bench.desk import fresh_seed
from bench.neighbours import competing
from bench.options import COUNT, FOLDER
from bench.setting import ROOT, warm_up

NETWORK, FIRST_HOST = "192.0.2", 10  # a range that is reserved for examples, and here leads nowhere else
OTHER_CORES_MIN = 2
LARGE_PACKET_BYTES, QUEUE_BYTES = 60_000, 400_000  # of a capped link, as in a tunnel between virtual machines


@click.command(context_settings={"ignore_unknown_options": True})
@click.option("--nodes", type=COUNT, default=2)
@click.option("--node-cores", type=COUNT, default=3, help="An agent with a core to itself takes one of them.")
@click.option("--gateways", type=COUNT, default=3)
@click.option("--stations", type=COUNT, default=1)
@click.option("--link-mbit", type=COUNT, help="Cap what each machine receives, and drop what a short queue can't hold.")
@click.option("--noisy", is_flag=True, help="Let a neighbour halve and stall each core. It needs root.")
@click.option("--slow-node", type=click.FloatRange(1, 10), help="Make the first node this much slower. It needs root.")
@click.option("--budget", type=float, default=0.05, help="Raise it to time all of a load.")
@click.option("--out", type=FOLDER, help="Keep each machine's logs, and the results, in this folder.")
@click.option("--inside", is_flag=True, hidden=True)
@click.argument("stage_options", nargs=-1, type=click.UNPROCESSED)
def apart(
    nodes: int,
    node_cores: int,
    gateways: int,
    stations: int,
    link_mbit: int | None,
    noisy: bool,
    slow_node: float | None,
    budget: float,
    out: Path | None,
    inside: bool,
    stage_options: tuple[str, ...],
) -> None:
    """Run `stage` in network namespaces. It needs `unshare`, `ip` and 8 cores. Other options are stage's.

    The station, gateways, log and load share the cores that the nodes leave. For example:

    --work 2.5 --run ordinary=turns/60 --run lockstep=turns/60 --pad-ms 28

    --work 6 --collective-ms 20 --noisy --run ordinary=turns/180

    --nodes 6 --node-cores 1 --slow-node 2.5 --work 2 --collective-ms 20 --run ordinary=turns/180
    """
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (needed := nodes * node_cores + OTHER_CORES_MIN):
        raise click.UsageError(f"this needs {needed} cores, and has {len(cores)}")
    if noisy and slow_node:
        raise click.UsageError("give --noisy or --slow-node, not both")
    if not inside:
        warm_up()
        again = ["unshare", "--map-root-user", "--net", sys.executable, "-m", "bench", *sys.argv[1:], "--inside"]
        with ExitStack() as stack:
            if noisy or slow_node:
                print(f"The neighbours' seed is {(seed := fresh_seed())}", flush=True)
                try:
                    stack.enter_context(competing(cores if noisy else cores[:node_cores], seed, slow_node or 2.0))
                except PermissionError:
                    raise click.UsageError("a neighbour needs a real-time priority, so run this as root") from None
            sys.exit(subprocess.call(again))
    others = cores[nodes * node_cores :]
    places = [cores[node * node_cores :][:node_cores] for node in range(nodes)] + [others] * (gateways + stations + 1)
    hosts = [f"{NETWORK}.{FIRST_HOST + number}" for number in range(len(places))]
    os.sched_setaffinity(0, others)
    with ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="apart-")))
        shm = stack.enter_context(tempfile.TemporaryDirectory(prefix="apart-", dir="/dev/shm"))
        roles = ["--nodes", ",".join(hosts[:nodes]), "--gateway-hosts", ",".join(hosts[nodes:][:gateways])]
        init = ["init", "--dir", top / "run", "--shm-dir", shm, *roles, "--budget", str(budget)]
        init += ["--station-hosts", ",".join(hosts[nodes + gateways : -1])]
        subprocess.run([sys.executable, "-m", "livesteer", *init], check=True, stdout=subprocess.DEVNULL)
        stage = [sys.executable, "-m", "bench", "stage", "--dir", top / "run", "--hosts", ",".join(hosts)]
        stage += [f"--ranks-per-node={4 * node_cores}", *stage_options]
        _ip([], "link set lo up", "link add hub type bridge", "link set hub up")
        machines = []
        for index, (host, own) in enumerate(zip(hosts, places, strict=True)):
            words = [*_add_host(stack, index, host, link_mbit), "taskset", "-c", ",".join(map(str, own)), *stage]
            words += [f"--index={index}", "--data", top / f"data{index}", "--out", (out or top).absolute() / host]
            machines.append(stack.enter_context(subprocess.Popen(words, cwd=ROOT)))
            stack.callback(machines[-1].terminate)
        while None in (statuses := [it.poll() for it in machines]) and not any(statuses):
            time.sleep(0.2)
    sys.exit(any(statuses))


def _add_host(stack: ExitStack, index: int, address: str, link_mbit: int | None) -> list[str]:
    """Returns the words that start a command on it."""
    holder = stack.enter_context(subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE))
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    enter = ["nsenter", "--net", "--target", str(holder.pid)]
    mtu = f"mtu {LARGE_PACKET_BYTES}" if link_mbit else ""
    _ip([], f"link add h{index} {mtu} type veth peer name eth0 {mtu} netns {holder.pid}")
    _ip([], f"link set h{index} master hub up")
    if link_mbit:
        cap = f"qdisc add dev h{index} root tbf rate {link_mbit}mbit burst {2 * LARGE_PACKET_BYTES} limit {QUEUE_BYTES}"
        subprocess.run(["tc", *cap.split()], check=True)
    _ip(enter, "link set lo up", f"addr add {address}/24 dev eth0", "link set eth0 up")
    return enter


def _ip(enter: list[str], *commands: str) -> None:
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
