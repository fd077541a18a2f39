"""Groups and schedules on a real cluster, through each kind of client."""

import json
import urllib.request

import numpy as np
from click.testing import CliRunner

from livesteer.cli import main
from tests.support import new_key, wait_until
from tests.support.client.real_cluster import cluster, run  # noqa: F401

LATER = 10**9


def test_a_group_with_a_large_array_applies_at_one_step(run):  # noqa: F811
    rain = np.full((200, 300), 3.0)
    calls = [
        ("water", "scatter", {"field": "inflow", "values": rain}),
        ("water", "add", {"field": "inflow", "value": 1}),
    ]
    outcome = run.command_all([*calls, ("breach", "set", {"inflow": 900})]).wait()
    assert outcome.status == "applied" and outcome.time > 0
    assert (run["water"].min("inflow").value, run["breach"].values().value["inflow"]) == (4, 900)


def test_a_scheduled_action_shows_from_its_model_time_on(run):  # noqa: F811
    first = run["breach"].values()
    while (now := run["breach"].values()).step < first.step + 3:
        pass
    steps = max(2 / run.status().step_s, 20)
    at_time = now.time + steps * (now.time - first.time) / (now.step - first.step)
    plan = run.schedule("breach", "set", {"inflow": 17}, at_time=at_time)
    assert plan.wait().status == "applied"
    for reply in run["breach"].subscribe("values"):
        assert (reply.value["inflow"] == 17) == (reply.time >= at_time)
        if reply.time >= at_time:
            break
    wait_until(lambda: not run.schedules(), 30.0, "the action's outcome")
    action = run.history(plan.index - 1, 1)[1].outcome
    assert action.action and action.status == "applied" and at_time <= action.time <= reply.time


def test_over_http(cluster, run):  # noqa: F811
    place = json.loads((cluster.folder / "connection.json").read_text())

    def call(method, path, body=None):
        data, headers = body and json.dumps(body).encode(), {"Authorization": f"Bearer {place['token']}"}
        request = urllib.request.Request(f"{place['gateways'][0]}/api/{path}", data, headers | new_key(), method=method)
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)

    one = {"object": "breach", "command": "set", "args": {"inflow": 5}}
    assert call("POST", "command_all?wait&timeout=50", [one, one])["outcome"]["status"] == "applied"
    plans = [call("POST", "schedules?wait&timeout=50", it | {"at_step": LATER}) for it in (one, {"commands": [one]})]
    assert [it["index"] for it in call("GET", "schedules")["records"]] == [it["index"] for it in plans]
    for plan in plans:
        assert call("DELETE", f"schedules/{plan['index']}?wait&timeout=50")["outcome"]["status"] == "applied"
    assert run.schedules() == []


def test_from_a_shell(cluster, run):  # noqa: F811
    def shell(*words, status=0):
        result = CliRunner().invoke(main, [*words, "--dir", str(cluster.folder), "--timeout", "60"])
        assert result.exit_code == status, result.output
        return result.output

    assert "applied" in shell("command-all", "breach set inflow=6", "water add inflow 0.5 region=town")
    assert "has passed" in shell("schedule", "breach", "set", "inflow=0", "--at-step", "0", status=1)
    index = json.loads(shell("schedule", "breach", "set", "inflow", "0", f"--at-time={LATER}", "--json"))["index"]
    assert "schedule at_time=1000000000 (breach.set inflow=0)" in shell("schedules")
    shell("cancel", str(index))
    assert "cancelled at step" in shell("history", "--limit", "2")
