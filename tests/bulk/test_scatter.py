"""Arrays that are too large for the log."""

import hashlib
import shutil
import subprocess
import sys

import numpy as np
import pytest

import livesteer
from livesteer.client.bulk.remote import Remote
from livesteer.client.places import locate
from livesteer.front.tokens import issue
from livesteer.model.entries import Blob, Command
from livesteer.rank.commands.schedules import Moment, Schedules
from livesteer.wire import blobs, bulk, secure
from tests.bulk.helpers import TIMEOUT_S
from tests.support import wait_until
from tests.support.bulk.scatter import OWN_CORES, SMALL, assert_holds, rain


def stored(cluster, name):
    return {path.name for path in (cluster.data(name) / blobs.FOLDER).glob("[0-9a-f]" * 64)}


def digest(array):
    return hashlib.sha256(array).hexdigest()


def test_an_array_reaches_every_node_and_the_run_replays(start_cluster):
    cluster = start_cluster(nodes=7, ranks=7, saltmarsh=SMALL, settings=OWN_CORES)
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        tickets = [water.scatter("inflow", rain(seed), resample="sample") for seed in (1, 2, 1)]
        assert stored(cluster, "gateway0") == {digest(rain(1)), digest(rain(2))}
        assert [ticket.wait().status for ticket in tickets] == ["applied"] * 3
        assert_holds(water, rain(1))
        cluster.hold("agent3")
        ticket = water.scatter("inflow", rain(3).astype(">f8").T.copy().T, resample="sample")
        cluster.release("agent3")
        assert ticket.wait().status == "applied"
        assert_holds(water, rain(3))
    folders = [cluster.cluster.node_dir(node) for node in cluster.cluster.nodes]
    wait_until(lambda: not [path for folder in folders for path in folder.glob("blob-*")])
    ended = cluster.end_simulation()
    argv = [sys.executable, "-m", "saltmarsh", "--ranks", "2", *SMALL, "--steps", str(ended["steps"])]
    replay = subprocess.run([*argv, "--replay", cluster.export_log()], capture_output=True, text=True, check=True)
    assert ended["checksum"] in replay.stdout


def test_bad_arrays_are_refused_before_the_ack(start_cluster, monkeypatch):
    monkeypatch.setenv("LIVESTEER_BLOBS_GB", "0.007")
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=SMALL)
    holed, high = rain(1), rain(2)
    holed[399, 7], high[200, 3] = np.nan, 1e7
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        for array, message in (
            (holed, r"values\[399, 7\] is nan"),
            (high, "inflow"),
            (np.broadcast_to(0.0, (8192, 8193)), "the limit is 536870912"),
            (rain(3).ravel(), "2-D"),
            (rain(4), "larger LIVESTEER_BLOBS_GB"),
        ):
            with pytest.raises(livesteer.BadRequest, match=message):
                water.scatter("inflow", array, resample="sample")
        assert run.history() == [] and water.add("inflow", 1.0).wait().status == "applied"

    places, token = locate(cluster.connection, None, None)
    with pytest.raises(livesteer.Unauthorized):
        Remote(places, issue(cluster.folder, "visitor", False)).upload("values", rain(5), TIMEOUT_S)
    for blob, message in (
        (Blob("values", "../" + "0" * 61, "<f8", (4,)), "SHA-256"),
        (Blob("values", "0" * 64, "|O", (4,)), "plain numbers"),
        (Blob("values", "0" * 64, "<f8", (1 << 30,)), "the limit is"),
    ):
        with (
            secure.connect_blocking(secure.Keys(), places[0].address, TIMEOUT_S) as stream,
            pytest.raises(livesteer.BadRequest, match=message),
        ):
            bulk.greet(stream, token, bulk.Upload(blob))
            bulk.receive(stream)


def test_an_acked_array_survives_the_loss_of_any_gateways_disk(start_cluster):
    cluster = start_cluster(nodes=2, ranks=2, gateways=3, saltmarsh=SMALL, settings=OWN_CORES)
    gateways, array = cluster.names("gateway"), rain(1)
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        cluster.hold("agent0")
        cluster.hold("gateway2")
        ticket = water.scatter("inflow", array, resample="sample")
        assert [stored(cluster, name) for name in gateways] == [{digest(array)}, {digest(array)}, set()]
        cluster.hold("gateway0")
        shutil.rmtree(cluster.data("gateway0"))
        for name in ("gateway0", "gateway2", "agent0"):
            cluster.release(name)
        assert ticket.wait().status == "applied"
        assert_holds(water, array)
        wait_until(lambda: all(stored(cluster, name) == {digest(array)} for name in gateways))

        path = cluster.data("gateway0") / blobs.FOLDER / digest(array)
        path.write_bytes(bytes(array.nbytes))
        assert (
            blobs.download_blob(cluster.cluster, Blob("values", digest(array), "<f8", array.shape)) == array.tobytes()
        )
        wait_until(lambda: path.exists() and path.read_bytes() == array.tobytes())

        cluster.hold("gateway1")
        cluster.hold("gateway2")
        with pytest.raises(livesteer.Unavailable):
            water.scatter("inflow", rain(2), resample="sample", timeout=2)
        assert len(run.history()) == 1


def test_a_resumed_run_applies_the_array_again(start_cluster):
    options = [*SMALL, "--checkpoint-every", "1000000"]
    cluster = start_cluster(nodes=1, ranks=2, saltmarsh=options, settings=OWN_CORES)
    cluster.end_simulation()
    cluster.start_saltmarsh(options, resume=True)
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        wait_until(lambda: run.status().state == "running")
        step = run["water"].scatter("inflow", rain(1), resample="sample").wait().step
        cluster.kill("rank0")
        wait_until(lambda: not cluster.simulation_running())
        cluster.start_saltmarsh(options, resume=True)
        wait_until(lambda: (status := run.status()).attempt == 3 and (status.step or 0) > step)
        assert_holds(run["water"], rain(1))


def test_scheduled_arrays_wait_on_the_nodes_and_outlast_a_resume_and_a_replay(start_cluster):
    options = [*SMALL, "--checkpoint-every", "1000000"]
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=options, settings=OWN_CORES | {"allow_pause": True})

    def write(seed, how):
        return "water", "write", {"field": "inflow", "value": rain(seed), "resample": "sample", "how": how}

    def advance(steps):
        step = run.advance(steps).wait().step + steps
        wait_until(lambda: run.status().step == step)

    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        step = run.pause().wait().step
        tickets = [run.schedule(*write(1, "set"), at_step=step + 2), run.schedule(*write(9, "add"), at_step=step + 2)]
        tickets += [run.cancel(tickets[1]), run.schedule([write(2, "max"), write(3, "min")], at_step=step + 2000)]
        assert {it.wait().status for it in tickets} == {"applied"}
        advance(2)
        assert_holds(run["water"], rain(1))
        run.proceed().wait()
        assert cluster.end_simulation()["steps"] < step + 2000  # Its checkpoint holds the last schedule.
        cluster.start_saltmarsh(options, resume=True)
        wait_until(lambda: (status := run.status()).attempt == 2 and (status.step or 0) > step + 2000)
        assert_holds(run["water"], np.minimum(np.maximum(rain(1), rain(2)), rain(3)))
    ended = cluster.end_simulation()
    argv = [sys.executable, "-m", "saltmarsh", "--ranks", "1", *SMALL, "--steps", str(ended["steps"])]
    replay = subprocess.run([*argv, "--replay", cluster.export_log()], capture_output=True, text=True, check=True)
    assert ended["checksum"] in replay.stdout


def test_waiting_schedules_may_hold_256_mib_of_arrays():
    def schedule(mebibytes):
        action = Command("water#0", "write", {}, blob=Blob("values", "", "<f8", (mebibytes, 1 << 17)))
        return Command("", "schedule", {"at_step": 9}, parts=(action,))

    waiting, now = Schedules({1: schedule(200)}), Moment(1, None)
    assert not waiting.objection(schedule(56), now) and "256 MiB" in waiting.objection(schedule(57), now)
    waiting.remove(1)
    assert not waiting.objection(schedule(256), now)


def test_an_upload_that_is_lost_before_the_ack_is_refused_and_can_be_sent_again(start_cluster, monkeypatch):
    def upload_and_lose(*args):
        blob = upload(*args)
        shutil.rmtree(cluster.data("gateway0") / blobs.FOLDER)
        return blob

    cluster, upload = start_cluster(nodes=1, ranks=1, saltmarsh=SMALL, settings=OWN_CORES), Remote.upload
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        with monkeypatch.context() as patch, pytest.raises(livesteer.Overloaded, match="send the command again"):
            patch.setattr(Remote, "upload", upload_and_lose)
            run["water"].scatter("inflow", rain(1), resample="sample")
        assert run["water"].scatter("inflow", rain(1), resample="sample").wait().index == 1


def test_a_replay_says_which_array_is_missing(tmp_path):
    blob = Blob("values", digest(rain(1)), "<f8", (400, 600))
    with pytest.raises(livesteer.UsageError, match="is missing; copy a gateway's blobs folder"):
        blobs.read_blob_beside(tmp_path / "log.sqlite", blob)
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / blob.digest).write_bytes(rain(2))
    with pytest.raises(livesteer.UsageError, match="is damaged"):
        blobs.read_blob_beside(tmp_path / "log.sqlite", blob)


def test_a_frozen_gateway_holds_up_no_array(start_cluster):
    """The wait is far shorter than the patience for a source that is the only one."""
    cluster = start_cluster(nodes=4, ranks=4, gateways=3, saltmarsh=SMALL, settings=OWN_CORES)
    for number, name in enumerate(cluster.names("gateway")):
        with livesteer.connect(cluster.urls[number - 1], cluster.token, timeout=TIMEOUT_S) as run:
            water = run["water"]
            water.add("inflow", 0.0).wait()
            cluster.stop(name)
            water.scatter("inflow", rain(number), resample="sample")
            assert water.add("inflow", 0.0).wait(timeout=blobs.PATIENCE_S / 2).status == "applied"
            assert_holds(water, rain(number))
            cluster.cont(name)
