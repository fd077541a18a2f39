"""The ways in which a solver ends and starts again, with real steering processes around it."""

import errno
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param, UsageError
from livesteer.launch import LocalCluster
from livesteer.rank.log.run_folder import RunFolder
from livesteer.wire import bulk
from tests.log.members import etcd_pid
from tests.simulator.seams import watch
from tests.support import wait_until
from tests.support.rank.log.endings import step
from tests.support.rank.misuse import MESH


@pytest.fixture
def settings():
    return {}


# As usual, a frozen agent's link is dropped while the solver closes. A gateway that is slow to notice keeps it.
EITHER_PATIENCE = pytest.mark.parametrize("settings", [{}, {"silence_s": 30.0}], ids=["usual", "slow to notice"])


HOLD_VERDICTS = """
import os
from livesteer.tree.pulse import Pulse
measure = Pulse.silence_s
Pulse.silence_s = lambda *args: 0.0 if os.path.exists({flag!r}) else measure(*args)
"""


@pytest.fixture
def freezing_the_agent(tmp_path, monkeypatch):
    """No role notices within the block, or its commands would race the silence. It still counts from the freeze."""
    (hooks := tmp_path / "hooks").mkdir()
    (flag := hooks / "unnoticed").touch()
    (hooks / "sitecustomize.py").write_text(HOLD_VERDICTS.format(flag=str(flag)))
    monkeypatch.setenv("PYTHONPATH", str(hooks), prepend=":")

    @contextmanager
    def freezing(cluster):
        cluster.signal("agent0", signal.SIGSTOP)
        yield
        flag.unlink()

    return freezing


@pytest.fixture
def cluster(tmp_path, request, settings):
    if "freezing_the_agent" in request.fixturenames:
        request.getfixturevalue("freezing_the_agent")  # before the roles start
    if (gateways := getattr(request, "param", 1)) > 1 and not shutil.which("etcd"):
        pytest.skip("etcd is not on the PATH")
    options = {"nodes": 1, "saltmarsh": None, "budget": 1.0, "gateways": gateways, "settings": settings}
    with LocalCluster(tmp_path / "run", **options) as cluster:
        yield cluster


def attach(cluster, **options):
    return livesteer.attach(**{"folder": cluster.folder, "node": "node0"} | options)


def connect(cluster, steering):
    """Steps until a client has had an answer, and no more."""

    def open_run():
        run = livesteer.connect(cluster.connection, timeout=60)
        wait_until(lambda: run.objects() and run.status().pieces)
        return run

    with ThreadPoolExecutor(1) as pool:
        opening = pool.submit(open_run)
        wait_until(lambda: step(steering) or opening.done())
        return opening.result()


@pytest.mark.parametrize("code", [0, None, 1])
def test_leaving_the_with_block_by_a_good_exit_closes_the_run(cluster, code):
    with pytest.raises(SystemExit), attach(cluster) as steering:
        knobs = steering.parameters("knobs", gain=Param(1.0))
        with connect(cluster, steering) as run:
            run["knobs"].set(gain=2)
        sys.exit(code)
    assert knobs["gain"] == (1 if code else 2)


def test_effects_that_the_with_block_could_not_return_are_given_to_the_resumed_run(cluster):
    with attach(cluster) as steering:
        steering.parameters("knobs", effects=("dt",), gain=Param(1.0))
        with connect(cluster, steering) as run:
            run["knobs"].set(gain=2)
    with attach(cluster, resume=steering.checkpoint()) as resumed:
        assert [resumed.apply(steering.step + it) for it in (1, 2)] == [{"applied", "dt"}, set()]


def test_a_checkpoint_that_is_larger_than_any_message_resumes(cluster):
    with attach(cluster) as steering:
        steering.parameters("forcing", rain=Param(np.zeros(1)))["rain"] = np.ones(9_000_000)
        step(steering)
    state = steering.checkpoint()
    assert len(state) > 64 << 20
    with attach(cluster, resume=state) as resumed:
        assert resumed.parameters("forcing", rain=Param(np.zeros(1)))["rain"].sum() == 9_000_000


@EITHER_PATIENCE
def test_a_lost_array_costs_closing_only_the_commands_from_it_on(cluster, freezing_the_agent, monkeypatch):
    monkeypatch.setattr("livesteer.wire.blobs._DOWNLOAD_S", 600.0)
    steering = attach(cluster)
    forcing = steering.parameters("forcing", wind=Param(0.0), rain=Param(np.zeros(1)))
    with connect(cluster, steering) as run:
        with freezing_the_agent(cluster):  # so that it fetches nothing
            first, _ = run["forcing"].set(wind=5.0), run["forcing"].set(rain=np.ones(100_000))
        for path in list(cluster.folder.rglob("blobs/*")):
            path.unlink()
        began = time.monotonic()
        steering.close()
        assert time.monotonic() - began < 25 and (forcing["wind"], forcing["rain"].size) == (5, 1)
        cluster.signal("agent0", signal.SIGCONT)
        assert first.wait().status == "applied"


@pytest.mark.parametrize(
    ("cluster", "member"), [(1, False), (2, False), (2, True)], ids=["sqlite", "etcd", "member"], indirect=["cluster"]
)
@EITHER_PATIENCE
def test_closing_applies_what_only_a_frozen_gateways_log_file_has(cluster, freezing_the_agent, member):
    gateways = [f"gateway{it}" for it in range(cluster.gateways)]
    if member:  # gateways serve before the third has joined, and until then no member can be spared
        wait_until(lambda: all("is a voter" in cluster.output(f"log{it}") for it in range(3)), 120)
    steering = attach(cluster)
    knobs = steering.parameters("knobs", gain=Param(1.0))
    with connect(cluster, steering) as run:
        run["knobs"].set(gain=2)
        wait_until(lambda: step(steering) or steering.index)
        with freezing_the_agent(cluster):
            _, ticket = run["knobs"].set(gain=3), run["knobs"].set(gain=4)
        if member:  # the first that rank 0 asks; it stays frozen
            os.kill(cluster.signal("log0", signal.SIGSTOP), signal.SIGCONT)  # which keeps the watchdog away
            os.kill(etcd_pid(cluster.cluster, cluster.data("log0"), 0), signal.SIGSTOP)
        for name in gateways:
            cluster.signal(name, signal.SIGSTOP)
        steering.close()
        for name in ("agent0", *gateways):
            cluster.signal(name, signal.SIGCONT)
        assert knobs["gain"] == 4
        assert (ticket.wait().status, ticket.wait().step) == ("applied", steering.step)


@pytest.mark.parametrize("cluster", [1, 2], ids=["sqlite", "etcd"], indirect=True)
@pytest.mark.parametrize("kept", [True, False])
@EITHER_PATIENCE
def test_closing_takes_a_large_array_from_a_frozen_gateways_folder(cluster, freezing_the_agent, kept):
    steering, gateways = attach(cluster), [f"gateway{it}" for it in range(cluster.gateways)]
    forcing = steering.parameters("forcing", rain=Param(np.zeros(1)), gain=Param(1.0))
    with connect(cluster, steering) as run:
        run["forcing"].set(gain=2)
        wait_until(lambda: step(steering) or steering.index)
        with freezing_the_agent(cluster):
            for values in ({"gain": 3}, {"rain": np.ones(100_000)}, {"gain": 4}):
                run["forcing"].set(**values)
        for name in gateways:
            cluster.signal(name, signal.SIGSTOP)
        for path in () if kept else cluster.folder.glob("runs/*/*/blobs/" + "?" * 64):
            path.write_bytes(b"damaged")
        steering.close()
        for name in ("agent0", *gateways):
            cluster.signal(name, signal.SIGCONT)
        assert (forcing["rain"].sum(), forcing["gain"]) == ((100_000, 4) if kept else (0, 3))


def test_closing_waits_for_a_disk_that_stalls_for_a_second(cluster, freezing_the_agent):
    steering = attach(cluster)
    knobs = steering.parameters("knobs", gain=Param(1.0))
    with connect(cluster, steering) as run:
        run["knobs"].set(gain=2)
        wait_until(lambda: step(steering) or steering.index)
        with freezing_the_agent(cluster):
            run["knobs"].set(gain=3)
        cluster.signal("gateway0", signal.SIGSTOP)
        with watch(RunFolder, "_in_sqlite", before=lambda *_: time.sleep(1.1)):
            steering.close()
        for name in ("agent0", "gateway0"):
            cluster.signal(name, signal.SIGCONT)
        assert knobs["gain"] == 3


@pytest.mark.parametrize("arrays", [1, 12])
def test_arrays_that_come_slowly_do_not_hold_closing_up(cluster, monkeypatch, arrays):
    def trickling(stream, part):
        time.sleep(3.0)
        receive_into(stream, part)

    steering, receive_into = attach(cluster), bulk.receive_into
    forcing = steering.parameters("forcing", rain=Param(np.zeros(1)))
    with connect(cluster, steering) as run:
        for number in range(arrays):
            run["forcing"].set(rain=np.full(1_200_000 // arrays, number + 0.5))
        wait_until(lambda: list(cluster.cluster.node_dir("node0").glob("blob-" + "?" * 64)))
        monkeypatch.setattr("livesteer.wire.blobs.bulk", SimpleNamespace(**vars(bulk) | {"receive_into": trickling}))
        began = time.monotonic()
        steering.close()
        assert time.monotonic() - began < 20 and forcing["rain"].size > 1
        assert run.outcome(steering.index).status == "applied"


def test_a_resume_that_lacks_the_object_of_an_applied_command_is_told_so(cluster):
    with attach(cluster) as steering:
        steering.parameters("knobs", gain=Param(1.0))
        with connect(cluster, steering) as run:
            run["knobs"].set(gain=2)
    for again in (livesteer.attach(replay=cluster.export_log()), attach(cluster)):
        with pytest.raises(UsageError, match=r"command 1 ended as applied at step \d+.*no rank has 'knobs'"):
            for number in range(steering.step + 1):
                again.apply(number)
            again.close()


def test_a_logged_scatter_is_written_as_it_was_whatever_the_fields_range_is_now(cluster):
    def declare(steering, high):
        grid = steering.mesh("grid", **MESH | {"fields": {"u": Field(low=0, high=high)}})
        grid.set_layout(0, (0, 0), MESH["cells"])
        cells = np.zeros(MESH["cells"][::-1])
        grid["u"] = lambda: cells
        return cells

    with attach(cluster) as steering:
        declare(steering, 100)
        with connect(cluster, steering) as run:
            run["grid"].scatter("u", np.full((2, 2), 50.0))
    with livesteer.attach(replay=cluster.export_log()) as replayed:
        cells = declare(replayed, 10)
        for number in range(steering.step + 1):
            replayed.apply(number)
    assert (cells == 50).all()


def test_a_first_start_from_a_copy_of_the_folder_is_numbered_by_the_log(cluster, tmp_path):
    """The copy can't know whether another has started the run, so it must not pass for attempt 1."""
    (copy := tmp_path / "copy").mkdir(mode=0o700)
    shutil.copy(cluster.folder / "cluster.json", copy)
    with attach(cluster, folder=copy) as steering:
        assert steering.attempt == 2


def test_a_replay_leaves_to_closing_what_closing_applied_to_a_solver_that_had_moved_on(cluster):
    def declare(steering):
        grid = steering.mesh("grid", **MESH | {"fields": {"u": Field(writable=True)}})
        grid.set_layout(0, (0, 0), MESH["cells"])
        cells = np.zeros(MESH["cells"][::-1])
        grid["u"] = lambda: cells
        return cells

    with attach(cluster) as steering:
        cells = declare(steering)
        with connect(cluster, steering) as run:
            cells += 1
            run["grid"].set("u", 5)
    with livesteer.attach(replay=cluster.export_log()) as replayed:
        again = declare(replayed)
        for number in range(steering.step + 1):
            replayed.apply(number)
        again += 1
    assert (cells == 5).all() and (again == 5).all()


def test_a_start_that_lacks_an_actions_object_saves_nothing_though_it_goes_on_to_close(cluster):
    with attach(cluster) as steering:
        steering.parameters("knobs", gain=Param(1.0))
        run = connect(cluster, steering)
        run.schedule("knobs", "set", {"gain": 2}, at_step=(due := steering.step + 60))
        wait_until(lambda: step(steering) or steering.index)
        holding = steering.checkpoint()
        wait_until(lambda: step(steering) or steering.step > due)
    mistaken = attach(cluster, resume=holding)
    with pytest.raises(UsageError, match="no rank has 'knobs'"):
        for number in range(mistaken.step + 1, due + 1):
            mistaken.apply(number)
    mistaken.close()
    with run:
        assert run.history()[-1].outcome.status in ("applied", "not_applied")
    with pytest.raises(UsageError, match="no rank has 'knobs'"):
        mistaken.checkpoint()


def test_closing_with_no_room_for_an_array_applies_it_if_the_node_holds_it(cluster, monkeypatch):
    def full(**_):
        raise OSError(errno.ENOSPC, "No space left on device")

    with attach(cluster) as steering:
        forcing = steering.parameters("forcing", rain=Param(np.zeros(1)))
        with connect(cluster, steering) as run:
            run["forcing"].set(rain=np.ones(100_000))
        wait_until(lambda: list(cluster.cluster.node_dir("node0").glob("blob-" + "?" * 64)))
        monkeypatch.setattr("livesteer.rank.log.opening.tempfile.TemporaryFile", full)
    assert forcing["rain"].size == 100_000
