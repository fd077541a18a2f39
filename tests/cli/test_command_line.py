"""The client's commands, from a shell."""

import json
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import livesteer
from livesteer.cli import main
from livesteer.client.blocking import Run
from livesteer.launch import LocalCluster
from livesteer.model.entries import Outcome
from livesteer.wire import api
from tests.front.fake import serving_in_thread
from tests.support import SOLVERS


@pytest.fixture
def served(tmp_path):
    cluster = {"run_id": "run-1", "secret": "s", "gateways": [], "stations": [], "nodes": []}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    with serving_in_thread(tmp_path) as served:
        (tmp_path / "connection.json").write_text(json.dumps({"gateways": [served.url], "token": served.token}))
        yield served


@pytest.fixture
def shell(served, monkeypatch):
    monkeypatch.chdir(served.folder)

    def shell(*words, status=0):
        result = CliRunner().invoke(main, words, env={"LIVESTEER_DIR": str(served.folder)}, catch_exceptions=False)
        assert result.exit_code == status, result.output
        return result.output

    return shell


def test_status_names_the_overhead_the_budget_and_the_node_that_holds_up_the_step(shell):
    lines = [" ".join(line.split()) for line in shell("status", "--nodes").splitlines()]
    assert {"held up by node1", "overhead 1.2% of step time; the budget is 5.0%", "problem [b]x"} <= set(lines)
    assert "node1 silent - 2-3 - -" in lines
    assert json.loads(shell("status", "--json"))["holding_up"] == ["node1"]


def test_objects_are_listed_and_described(shell):
    assert "window, echo" in shell("objects")
    assert "Gives back its arguments." in shell("objects", "water")
    assert json.loads(shell("objects", "--json"))["objects"][0]["fields"]["level"]["unit"] == "m"


@pytest.mark.parametrize(
    "words",
    [("12", "-1,0,2,3"), ("region=-1,0,2,3", "12"), ("--region", "-1,0,2,3", "--text=12"), ("12", "[-1,0,2,3]")],
)
def test_arguments_can_be_written_in_several_ways(shell, words):
    value = json.loads(shell("query", "water", "echo", *words, "--json"))["result"]["value"]
    assert value == {"text": "12", "region": [-1, 0, 2, 3]}


def test_a_reply_is_saved_and_an_incomplete_one_is_an_error(served, shell):
    served.world.missing = [api.Gap("node1", [2], "silent")]
    assert "--allow-partial" in shell("query", "water", "window", "level", "--out", "a.npz", status=1)
    assert not (served.folder / "a.npz").exists()
    assert "INCOMPLETE" in shell("query", "water", "window", "level", "--allow-partial", "--out", "a.npz")
    with np.load("a.npz") as saved:
        assert (saved["mask"].sum(), saved["value"][0, 2], saved["unit"], saved["complete"]) == (4, np.inf, "m", False)


def test_a_list_may_have_one_number_and_a_file_needs_its_at_sign(shell):
    shell("command", "water", "scatter", "level", "7")
    assert "values=[7]" in shell("history")
    assert "@FILE.npy" in shell("command", "water", "scatter", "level", "bed.npy", status=1)


def test_commands_reach_the_history_and_their_text_stays_text(shell):
    np.save("bed.npy", np.ones((2, 2)))
    assert shell("command", "water", "add", "level", "-2.5") == "Command 1: applied at step 0 to 3 pieces\n"
    assert json.loads(shell("command", "water", "scatter", "level", "@bed.npy", "--no-wait", "--json"))["index"] == 2
    shell("command", "water", "add", "level", "1", "region=[red]\x1b[2J")
    assert "no such field" in shell("command", "water", "add", "nothing", "1", status=1)
    history = shell("history")
    assert "value=-2.5" in history and "values=[[1, 1], [1, 1]]" in history and "region=[red]\\x1b[2J" in history
    assert [record["index"] for record in json.loads(shell("history", "--after", "1", "--json"))["records"]] == [2, 3]


@pytest.mark.parametrize("unanswered", [api.Submit, api.Await])
def test_a_command_that_may_yet_apply_has_its_own_exit_status(served, shell, unanswered):
    served.gateway.intercept = lambda request, respond: isinstance(request, unanswered)
    assert "may yet apply" in shell("command", "water", "add", "level", "1", "--timeout", "1.5", status=3)


@pytest.mark.parametrize("unanswered", [api.Submit, api.Await])
@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_a_command_that_is_interrupted_may_yet_apply(served, unanswered, ending):
    asked = threading.Event()
    served.gateway.intercept = lambda request, respond: isinstance(request, unanswered) and not asked.set()
    code = "import signal; signal.signal(2, signal.default_int_handler); from livesteer.cli import main; main()"
    words = ["command", "water", "add", "level", "1", "--timeout", "200", "--dir", served.folder]
    with subprocess.Popen([sys.executable, "-c", code, *words], stderr=subprocess.PIPE, text=True) as job:
        assert asked.wait(100)
        job.send_signal(ending)
        assert "may yet apply" in job.communicate()[1] and job.returncode == 3


@pytest.mark.parametrize("code", ["unauthorized", "overloaded", "bad_request", "not_applied"])
def test_no_answer_to_a_wait_says_that_a_logged_command_never_applies(served, shell, code):
    def refuse(request, respond):
        done = api.Done(request.id, 1, Outcome(1, None, "not_applied"))
        answer = done if code == "not_applied" else api.Failure(request.id, code, "no")
        return isinstance(request, api.Await) and not respond(answer)

    served.gateway.intercept = refuse
    shell("command", "water", "add", "level", "1", "--timeout", "3", status=3)
    if code != "not_applied":
        with livesteer.connect(served.folder) as run, pytest.raises(livesteer.SteeringError) as raised:
            run["water"].add("level", 1).wait(0.3)
        assert raised.value.ticket.index == 2


def test_a_wait_outlasts_an_overload(served):
    refusals = [api.Await] * 3

    def refuse(request, respond):
        busy = api.Failure(request.id, "overloaded", "busy", 0.01)
        return type(request) in refusals and refusals.pop() and not respond(busy)

    served.gateway.intercept = refuse
    with livesteer.connect(served.folder, timeout=60) as run:
        assert run["water"].add("level", 1).wait().status == "applied" and not refusals


def test_an_empty_token_file_does_not_stand_for_the_owners_token(served, shell):
    (served.folder / "bo.token").write_text("\n")
    assert "is empty" in shell("command", "water", "add", "level", "1", "--token-file", "bo.token", status=1)


def test_watch_prints_a_line_for_each_update(served, shell):
    def advance(request, respond):
        served.world.step += 3 * isinstance(request, api.Query)

    served.gateway.intercept = advance
    updates = [json.loads(line) for line in shell("watch", "water", "echo", "--count", "3", "--json").splitlines()]
    steps, skipped = ([update[name] for update in updates] for name in ("step", "skipped"))
    assert steps[0] == 3 and skipped == [0, steps[1] - steps[0] - 1, steps[2] - steps[1] - 1] and min(skipped[1:]) >= 2
    served.gateway.intercept = lambda request, respond: setattr(served.world, "step", 12)
    assert shell("watch", "water", "window", "level", "--count", "1").startswith("step 12  time 6  [[0, nan")


def test_the_budget_is_a_share_or_a_percentage(shell):
    assert "3.0%" in shell("budget", "3%")
    assert json.loads(shell("budget", "--json"))["budget"] == 0.03
    assert "not a share" in shell("budget", "3,5", status=1)


def test_a_token_from_issue_to_revocation(served, shell):
    (served.folder / "bo.token").write_text(shell("token", "add", "bo"), "utf-8-sig", newline="\r\n")
    assert "only watch" in shell("command", "water", "add", "level", "1", "--token-file", "bo.token", status=1)
    shell("token", "add", "cy", "--steer", "--out", "cy.json")
    shell("command", "water", "add", "level", "1", "--dir", "cy.json")
    assert " cy " in shell("history")
    assert [grant["user"] for grant in json.loads(shell("token", "list", "--json"))] == ["ada", "bo", "cy"]
    shell("token", "revoke", "cy")
    assert " cy " not in shell("token", "list")
    assert "revoked" in shell("status", "--dir", "cy.json", status=1)
    assert "no token has" in shell("token", "revoke", "cy", status=2)


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    with LocalCluster(
        tmp_path_factory.mktemp("run"), nodes=1, ranks=1, command=[sys.executable, SOLVERS / "option_names.py"]
    ) as it:
        yield it.folder


@pytest.fixture
def solver(folder):
    """Sends a command from the shell to a real run, and returns the arguments that were logged."""

    def send(line, refusal=""):
        where = ["--dir", str(folder), "--timeout", "60"]
        result = CliRunner().invoke(main, ["command", *where, "solver", *line.split()])
        if refusal:
            assert result.exit_code in (1, 2) and refusal in " ".join(result.output.split()), result.output
            return None
        assert result.exit_code == 0, result.output
        return json.loads(CliRunner().invoke(main, ["history", "--json", *where]).output)["records"][-1]["command"][
            "args"
        ]

    return send


@pytest.mark.parametrize(
    ("line", "label", "limiter"),
    [
        ("relax --limiter false", "none", False),
        ("relax --limiter False a", "a", False),
        ("relax a --limiter", "a", True),
        ("relax --limiter label=a", "a", True),
        ("relax -3h", "-3h", True),
        ("relax -1d12 --limiter --json", "-1d12", True),
        ("relax --label -h", "-h", True),
        ("relax -- -d", "-d", True),
    ],
)
def test_a_flag_takes_the_true_or_false_that_follows_it(solver, line, label, limiter):
    assert solver(line) == {"label": label, "limiter": limiter, "timeout": 3}


@pytest.mark.parametrize(
    ("line", "refusal"),
    [
        ("set --limiter 0", "write limiter=true or limiter=false"),
        ("relax --limiter off", "write limiter=true or limiter=false"),
        ("relax --label", "--label needs a value"),
        ("relax --label --limiter", "--label needs a value"),
        ("relax --label --json a", "--label needs a value"),
        ("relax --timeout 600", "write timeout=VALUE"),
        ("set sweeps=3 --timeout=600", "write timeout=VALUE"),
        ("relax -down", "NAME=-down"),
    ],
)
def test_a_line_that_could_mean_two_things_is_refused(solver, folder, line, refusal):
    with livesteer.connect(folder, timeout=60) as run:
        before = len(run.history())
        solver(line, refusal)
        assert len(run.history()) == before


def test_an_argument_named_like_an_option_of_the_client_reaches_the_simulation(solver):
    assert solver("relax timeout=8") == {"label": "none", "limiter": True, "timeout": 8}
    assert solver("set timeout=7 sweeps=4") == {"timeout": 7, "sweeps": 4}
    assert solver("set timeout 9") == {"timeout": 9}
    assert solver("relax timeout=8 --timeout 70")["timeout"] == 8
    assert solver("set sweeps +9007199254740993 every 3") == {"sweeps": 9007199254740993, "every": 3}
    assert solver("set every=6") == {"every": 6}


def test_python_refuses_a_timeout_that_may_be_meant_for_the_simulation(folder):
    with livesteer.connect(folder, timeout=60) as run:
        with pytest.raises(livesteer.BadRequest, match="argument named timeout"):
            run["solver"].set(timeout=9, sweeps=2)
        run["solver"].set("timeout", 11, timeout=60).wait()
        assert run.history()[-1].command.args == {"timeout": 11}


def test_a_command_returns_only_once_a_new_client_would_see_it(solver, monkeypatch):
    status, lags = Run.status, [10**6] * 2 + [0] * 1000
    monkeypatch.setattr(Run, "status", lambda run: replace(found := status(run), step=found.step - lags.pop(0)))
    solver("set sweeps=5")
    assert not any(lags)


def test_several_views_are_asked_together(served, shell):
    answer = json.loads(shell("query-all", "water echo 'two words'", "water window level shape=1,2", "--json"))
    assert [reply["result"]["value"] for reply in answer["replies"]] == [{"text": "two words"}, [[0, "NaN"]]]
    assert shell("query-all", "water echo a", "water echo b").count("water.echo() at step 0") == 2
    assert "needs an object and a view" in shell("query-all", "water", status=1)
    shell("query", "water", "echo", "--last-kept")
    assert served.gateway.requests[-1].last_kept
