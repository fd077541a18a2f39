"""The helpers that tests/client/test_real_cluster.py shares with other tests."""

import pytest

from livesteer.launch import LocalCluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("manual") / "run"
    with LocalCluster(folder, nodes=2, ranks=2, saltmarsh=["--patches", "64", "--witness"]) as cluster:
        yield cluster


@pytest.fixture
def run(cluster):
    with cluster.connect() as run:
        run.timeout = 60
        yield run
