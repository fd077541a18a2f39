"""A real Saltmarsh in each lane, and the ways to reach it other than from Python."""

import json
import subprocess
import sys
from urllib.request import ProxyHandler, Request, build_opener

from livesteer.launch import LocalCluster
from tests.support import new_key

LANES = ("frames", "boundary")


def saltmarsh(folder, lane):
    command = ["env", f"LIVESTEER_LANE={lane}"] * (lane == "boundary")
    command += [sys.executable, "-m", "saltmarsh", "--patches", "200", "--steps", "0", "--pace-ms", "20"]
    return LocalCluster(folder, nodes=2, ranks=2, command=command)


def fetch(url, body=None, headers=None):
    return build_opener(ProxyHandler({})).open(Request(url, body, headers or {}), timeout=60)


def over_http(cluster, path, body=None):
    headers = {"Authorization": f"Bearer {cluster.token}"} | new_key()
    return json.load(fetch(f"{cluster.urls[0]}/api{path}", body and json.dumps(body).encode(), headers))


def in_a_shell(cluster, command, *words):
    line = [sys.executable, "-m", "livesteer", command, "--dir", cluster.connection, "--timeout", "60", "--json"]
    return json.loads(subprocess.check_output([*line, *words], timeout=120))
