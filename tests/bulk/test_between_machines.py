"""A run whose processes can't use Unix sockets, so that every link is TLS, as if each had a machine of its own."""

import os
from itertools import islice

import numpy as np
import psutil

import livesteer
from livesteer.wire import secure
from tests.bulk.helpers import TIMEOUT_S, assert_whole

NO_UNIX_SOCKETS = """
import socket

def connect(self, address, connect=socket.socket.connect):
    if isinstance(address, str) and address.startswith("\\0livesteer-") and "-run-" not in address:
        raise ConnectionRefusedError
    connect(self, address)

socket.socket.connect = connect
"""


def test_queries_gathers_large_arrays_and_the_close_all_go_over_tls(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NO_UNIX_SOCKETS)
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")])))
    monkeypatch.setattr(secure, "_dial_local", lambda keys, address: None)
    cluster = start_cluster(
        nodes=3, ranks=3, cell_size=3, saltmarsh=["--patches", "400", "--witness"], settings={"shared_cores": False}
    )
    rain = np.random.default_rng(1).uniform(1, 50, (400, 600))
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        assert water.scatter("inflow", rain, resample="sample").wait().status == "applied"
        for name in ("agent0", "station0"):
            links = psutil.Process(cluster.pid(name)).net_connections("tcp")
            assert any(it.status == psutil.CONN_ESTABLISHED for it in links)
        gathered = water.gather("inflow")
        assert gathered.value.nbytes > 1 << 20 and np.isin(gathered.value, rain).mean() > 0.5
        assert np.isin(water.window("inflow").value, rain).mean() > 0.5
        slow = water.stream("age", streams=2, chunk_bytes=4096)
        chunks = list(islice(slow, 3))
        cluster.kill("gateway0")
        assert_whole(water.spec, [*chunks, *slow])
        last = water.add("inflow", 1.0)
        cluster.end_simulation()
        assert last.wait().status == "applied"
