"""Nodes write a Zarr store themselves, only where they may, and it is whole or not there."""

import os
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

import livesteer
from livesteer.bulk import open_gather
from livesteer.client.bulk.zarr_store import SharedZarrSink
from tests.bulk.helpers import CHURN, TIMEOUT_S, area_share, pinned
from tests.support import wait_until

SALTMARSH = ["--patches", "900", "--patch-size", "20", *CHURN]


@pytest.fixture
def shared(tmp_path):
    (tmp_path / "shared").mkdir()
    return tmp_path / "shared"


@pytest.fixture
def start(start_cluster, shared):
    settings = {"gather_dir": str(shared), "shared_cores": False}
    return lambda **more: start_cluster(nodes=3, ranks=3, saltmarsh=SALTMARSH, settings=settings, **more)


def hook(monkeypatch, method, then):
    """Call `then(sink)` once, after the first call of one of the sink's methods."""
    usual, pending = getattr(SharedZarrSink, method), [then]

    def hooked(sink, *args, **named):
        usual(sink, *args, **named)
        if pending:
            pending.pop()(sink)

    monkeypatch.setattr(SharedZarrSink, method, hooked)


def assert_of_one_step(got):
    assert area_share(got.spec, got.patches) == 1 and (got["age"].value[...] == got.step).all()


def test_the_store_equals_a_gather_into_memory(start, shared):
    cluster = start()
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        assert_of_one_step(run["water"].gather("age", out=shared / "a.zarr", by_nodes=True))
        assert run.status().counters["gather_bytes"] < open_gather(shared / "a.zarr").nbytes / 20
        cluster.end_simulation()
        wait_until(lambda: run.status().state == "ended")
        for name, fields, options in [
            ("water", ["level", "speed", "age"], {}),
            ("water", ["speed"], {"region": "estuary", "chunk_bytes": 4096}),
            ("water", ["level"], {"region": (-9, -9, -1, -1)}),
            ("gauges", list(run["gauges"].spec.fields), {}),
        ]:
            got = run[name].gather(fields, out=shared / "a.zarr", overwrite=True, by_nodes=True, **options)
            expected = run[name].gather(fields, **options)
            np.testing.assert_array_equal(got.patches, expected.patches)
            for field in fields:
                np.testing.assert_array_equal(got.values[field][...], expected.values[field])
            assert os.listdir(shared) == ["a.zarr"]
            assert all(it.name.startswith(("c.", "zarr.json")) for it in shared.glob("a.zarr/value*/*"))


def test_it_outlasts_a_gateway_and_leaves_no_store_if_an_agent_dies(start, shared, monkeypatch):
    cluster = start()
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        options = {"out": shared / "a.zarr", "overwrite": True, "by_nodes": True, "streams": 1, "chunk_bytes": 4096}
        hook(monkeypatch, "take", lambda _: cluster.kill("gateway0"))
        assert_of_one_step(first := run["water"].gather("age", **options))

        def kill_an_agent(sink):
            for folder in (sink.store.path, os.path.dirname(sink.store.path)):  # as the client's death would leave them
                with pytest.raises(livesteer.BadRequest, match="not a whole gather"):
                    open_gather(folder)
            cluster.kill("agent2")

        hook(monkeypatch, "take", kill_an_agent)
        with pytest.raises(livesteer.Incomplete, match="node2"):
            run["water"].gather("age", **options)
    assert os.listdir(shared) == ["a.zarr"] and open_gather(shared / "a.zarr").step == first.step


def test_nodes_write_only_where_they_may_and_what_the_client_sees(start, shared, tmp_path, monkeypatch):
    outside = tmp_path / "outside"

    def unshare(sink):
        os.unlink(f"{sink.store.path}/value/{sink.manifest.gather}")

    def redirect(path):
        def change(sink):
            shutil.copytree(sink.store.path, outside, dirs_exist_ok=True)
            sink.store = replace(sink.store, path=str(path))

        return change

    def change_array(**changes):
        def change(sink):
            shutil.copytree(sink.store.path, outside, dirs_exist_ok=True)
            sink.store = replace(sink.store, arrays=[replace(sink.store.arrays[0], **changes)])

        return change

    (shared / "link").symlink_to(outside)
    (tmp_path / "precious").write_text("kept")
    cluster = start()
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        for out in (tmp_path / "a.zarr", shared / ".." / "a.zarr", f"{shared}2.zarr"):
            with pytest.raises(livesteer.BadRequest, match=f"only within {shared}"):
                run["water"].gather("age", out=out, by_nodes=True)
        for out in (None, shared / "a.nc"):
            with pytest.raises(livesteer.BadRequest, match="only Zarr"):
                run["water"].gather("age", out=out, by_nodes=True)
        for spoil, message in [
            (unshare, "not shared"),
            (redirect(outside), "only within"),
            (redirect(shared / ".." / "outside"), "only within"),
            (redirect(shared / "link"), "NotADirectory"),
            (change_array(name=str(outside / "value")), "only within"),
            (change_array(file_bytes=8), "too small"),
            (lambda sink: os.symlink(tmp_path / "precious", f"{sink.store.path}/value/c.0.0.0"), "FileExists"),
        ]:
            hook(monkeypatch, "__init__", spoil)
            with pytest.raises(livesteer.Incomplete, match=message):
                run["water"].gather("age", out=shared / "a.zarr", by_nodes=True)

        def lose_a_file(sink, finish=SharedZarrSink.finish):
            os.truncate(f"{sink.store.path}/value/c.0.0.0", 8)
            return finish(sink)

        monkeypatch.setattr(SharedZarrSink, "finish", lose_a_file)
        with pytest.raises(livesteer.Unavailable, match="does not see them"):
            run["water"].gather("age", out=shared / "a.zarr", by_nodes=True)
    assert os.listdir(shared) == ["link"] and (tmp_path / "precious").read_text() == "kept"
    assert not any(it.stat().st_size for it in outside.glob("value/*"))
    wait_until(lambda: not pinned(cluster))


def test_nodes_write_nothing_unless_the_owner_allowed_it(start_cluster, shared):
    with livesteer.connect(start_cluster().connection, timeout=TIMEOUT_S) as run:
        with pytest.raises(livesteer.BadRequest, match="--gather-dir"):
            run["water"].gather("level", out=shared / "a.zarr", by_nodes=True)
        assert not os.listdir(shared)
