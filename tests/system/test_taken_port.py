"""`livesteer init` only writes port numbers down. Another process may take one before its role has started."""

import socket
import subprocess

import pytest

import livesteer
from livesteer.model.cluster import load_cluster, split_address
from tests.support import wait_until
from tests.system.support import LIVESTEER, TIMEOUT_S, running


@pytest.mark.parametrize("which", ["public", "tree"])
def test_a_gateway_names_the_port_and_if_supervised_serves_once_it_is_free(tmp_path, hosts, which):
    (port, (host, *_)), folder = hosts, ["--dir", tmp_path / "run"]
    init = ["init", *folder, "--gateway-hosts", host, "--station-hosts", host, "--port", str(port)]
    subprocess.run([*LIVESTEER, *init], check=True, capture_output=True)
    address = split_address(getattr(load_cluster(tmp_path / "run").gateways[0], which))
    with socket.create_server(address) as stranger:
        alone = subprocess.run([*LIVESTEER, "gateway", *folder], capture_output=True, text=True, timeout=TIMEOUT_S)
        assert alone.returncode == 1 and "already in use" in alone.stderr and str(address[1]) in alone.stderr
        with running([*LIVESTEER, "gateway", *folder, "--supervise"], tmp_path / "out"):
            wait_until(lambda: "already in use" in (tmp_path / "out").read_text())
            stranger.close()
            with livesteer.connect(tmp_path / "run", timeout=TIMEOUT_S) as run:
                assert run.status().state == "waiting"
