"""An argument that has the name of an option is never dropped."""

import json
import urllib.error
import urllib.request

import pytest

from livesteer import BadRequest
from tests.support import ROOT, new_key
from tests.support.still_solver import start_solver

DECLARATIONS = """
steering.parameters("job", drag=Param(1.0), timeout=Param(5.0), wait=Param(False))
mesh("water", (0, 0, 2, 1), (2, 1), {"h": "m"}).view("echo", "tests.support.echo_view:Echo")
"""
SET, ECHO = "job/commands/set", "water/views/echo"


def test_such_a_name_is_refused_unless_it_is_clear_which_is_meant(start_cluster, tmp_path, monkeypatch):
    def post(path, **body):
        headers = {"Authorization": f"Bearer {cluster.token}"} | new_key()
        request = urllib.request.Request(f"{cluster.urls[0]}/api/objects/{path}", json.dumps(body).encode(), headers)
        try:
            return json.load(urllib.request.urlopen(request, timeout=60))
        except urllib.error.HTTPError as error:
            return json.load(error)

    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    cluster = start_solver(start_cluster, tmp_path, DECLARATIONS)
    with cluster.connect(timeout=60) as run:
        for path in (
            f"{SET}?drag=2&timeout=30",
            f"{SET}?drag=2&wait=1",
            f"{ECHO}?timeout=3",
            f"{ECHO}/updates?every=3",
        ):
            assert "option." in post(path)["message"]
        assert "path" in post("water/definitions", object="job", name="twice", expression="2 * h")["message"]
        assert not run.history()
        assert post(f"{SET}?option.wait=1&timeout=60&drag=2", timeout=30)["outcome"]["status"] == "applied"
        run.outcome(1)
        assert run["job"].values().value == {"drag": 2, "timeout": 30, "wait": False}

        with pytest.raises(BadRequest, match="by position"):
            run["water"].subscribe("echo", every=1)
        with pytest.raises(BadRequest, match="by position"):
            run["water"].query("echo", allow_partial=True)
        assert next(run["water"].subscribe("echo", 7, every=1)).value == 7
