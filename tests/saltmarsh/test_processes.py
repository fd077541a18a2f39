"""The command line, signals, dead ranks, separately started machines and the socket transport."""

import json
import os
import signal
import socket
import subprocess
from contextlib import ExitStack

import numpy as np
import psutil
import pytest
from click.testing import CliRunner

from saltmarsh import launch, run
from saltmarsh.cli import main
from saltmarsh.comm import sockets
from tests.saltmarsh.helpers import COMMAND, result, small, total
from tests.support import wait_until


@pytest.fixture
def start():
    with ExitStack() as stack:

        def start(*options, token="a secret"):
            command, environment = [*COMMAND, "--no-steering", *options], os.environ | {"SALTMARSH_TOKEN": token}
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment, text=True
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start


def finish(process):
    output, errors = process.communicate(timeout=200)
    assert process.returncode == 0, errors
    return json.loads(output.splitlines()[-1])


def failure(process):
    _, errors = process.communicate(timeout=200)
    assert process.returncode == 1
    return errors


def test_a_paced_run_takes_no_more_steps_than_its_pace_allows(start):
    summary = finish(start("--steps=0", "--duration=0.5", "--pace-ms=100"))
    assert 1 <= summary["steps"] <= 6 and summary["mean_step_ms"] >= 100


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def stepping(folder, start, *options):
    """Start an endless run, and return it with its ranks once it has taken a step."""
    log, pids = folder / "steps", folder / "pids"
    process = start("--steps=0", f"--step-log={log}", f"--pid-file={pids}", *options)
    wait_until(lambda: pids.exists() and log.exists() and log.stat().st_size, timeout_s=200)
    return process, json.loads(pids.read_text())


@pytest.fixture
def coordinator():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"--coordinator=127.0.0.1:{probe.getsockname()[1]}"


def test_sigterm_ends_the_run_at_one_step(tmp_path, start):
    core = min(os.sched_getaffinity(0))
    process, ranks = stepping(tmp_path, start, "--ranks=4", "--nodes=2", f"--pin={core}")
    assert [(rank["rank"], rank["node"]) for rank in ranks] == [(index, f"node{index // 2}") for index in range(4)]
    assert os.sched_getaffinity(ranks[3]["pid"]) == {core}
    process.send_signal(signal.SIGTERM)
    summary = finish(process)
    assert result(summary) == result(run(small(steps=summary["steps"])))
    assert np.loadtxt(tmp_path / "steps", ndmin=2)[:, 0].tolist() == list(range(1, summary["steps"] + 1))


def test_a_duration_ends_an_endless_run():
    assert launch(small(ranks=2, steps=0, duration=0.05))["steps"] > 0


@pytest.mark.parametrize("victim", ["rank", "parent"])
def test_one_death_ends_all_ranks(tmp_path, start, victim):
    process, ranks = stepping(tmp_path, start, "--ranks=3")
    os.kill(ranks[1]["pid"] if victim == "rank" else process.pid, signal.SIGKILL)
    wait_until(lambda: all(is_gone(rank["pid"]) for rank in ranks))
    if victim == "rank":
        assert "rank 1" in failure(process)


def test_machines_start_in_any_order_and_strangers_are_turned_away(start, coordinator):
    common = ("--ranks=5", "--steps=60", coordinator)
    last = start(*common, "--first-rank=3")
    stranger = start(*common, "--first-rank=2", "--local-ranks=1", token="another")
    mistaken = start(*common, "--first-rank=2", "--local-ranks=1", "--seed=9")
    first = start(*common, "--local-ranks=2")
    assert "SALTMARSH_TOKEN" in failure(stranger)
    assert "--seed is 9 here and 0" in failure(mistaken)
    middle = start(*common, "--first-rank=2", "--local-ranks=1")
    assert [result(finish(machine)) for machine in (first, middle, last)] == [result(run(small()))] * 3


def test_machines_meet_over_ipv6(start):
    try:
        with socket.create_server(("::1", 0), family=socket.AF_INET6) as probe:
            port = probe.getsockname()[1]
    except OSError:
        pytest.skip("this machine has no IPv6")
    common = ("--ranks=3", "--steps=60", "--listen=::1", f"--coordinator=[::1]:{port}")
    machines = start(*common, "--local-ranks=1"), start(*common, "--first-rank=1")
    assert [result(finish(machine)) for machine in machines] == [result(run(small()))] * 2


def test_a_death_on_one_machine_ends_the_others(tmp_path, start, coordinator):
    other = start("--ranks=4", "--steps=0", coordinator, "--first-rank=2")
    process, ranks = stepping(tmp_path, start, "--ranks=4", coordinator, "--local-ranks=2")
    os.kill(ranks[1]["pid"], signal.SIGKILL)
    assert "rank 1" in failure(process)
    assert "lost rank" in failure(other)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--patch-size 7", "--patch-size must be even"),
        ("--patches 5", "--patches must be between 32"),
        ("--move-fraction nan", "--move-fraction must be between"),
        ("--resume", "needs --checkpoint-dir"),
        ("--pin 3-1", "such as 0,1,4-7"),
        ("--pin 9999", "this machine's are"),
        ("--ranks 4 --local-ranks 2", "need --coordinator"),
        ("--ranks 4 --first-rank 3 --local-ranks 2", "must stay within --ranks"),
    ],
)
def test_bad_options_are_named(options, message):
    outcome = CliRunner().invoke(main, options.split())
    assert outcome.exit_code
    assert message in outcome.output


def test_collectives_and_messages_larger_than_the_socket_buffers():
    def talk(boundary):
        comm = boundary.comm
        after, before = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
        heard = comm.exchange({after: np.full(1_000_000, comm.rank), before: b""}, [before, after])
        assert np.array_equal(heard[before].view(int), np.full(1_000_000, before))
        assert len(heard[after]) == 0
        assert comm.broadcast(b"news" if comm.rank == 9 else None, 9) == b"news"
        parcels = {to: bytes([comm.rank, to]) * 300_000 for to in range(10) if (comm.rank + to) % 3}
        come = [bytes([sender, comm.rank]) * 300_000 for sender in range(10) if (sender + comm.rank) % 3]
        assert list(map(bytes, comm.send_parcels(parcels))) == come and comm.send_parcels({}) == []
        assert total(boundary, comm.rank) == 45
        assert comm.gather(bytes([comm.rank])) == (None if comm.rank else [bytes([rank]) for rank in range(10)])

    launch(small(ranks=10, steps=1), talk)


def test_idle_links_are_dropped_and_dialled_again(monkeypatch):
    monkeypatch.setattr(sockets, "IDLE_CALLS", 2)
    assert result(launch(small(ranks=9, move_fraction=0.3))) == result(run(small()))


def test_a_listener_lets_in_only_the_token_and_is_not_held_up_by_silence():
    listener = socket.create_server(("127.0.0.1", 0))
    address, listener = listener.getsockname(), sockets.TokenListener(listener, b"k" * 32)
    with socket.create_connection(address), sockets.dial(address, b"x" * 32, 1), sockets.dial(address, b"k" * 32, 2):
        rank, caller = listener.admit(60)
        caller.close()
        assert rank == 2
        assert listener.admit(0.05) is None
    listener.close()
