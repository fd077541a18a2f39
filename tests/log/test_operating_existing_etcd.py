"""A run whose log is in an existing etcd."""

from __future__ import annotations

import json
import shutil
import signal
import time
from contextlib import suppress

import pytest

import livesteer
from livesteer.log import read_script
from tests.support.deployment import SOLVER, Deployment, ask_etcd, free_ports, until


@pytest.mark.parametrize("keys", ["deleted", "kept"])
def test_an_export_of_a_log_that_is_gone_leaves_the_earlier_export_alone(site, keys):
    _, url = site.etcd()
    run_id = site.init("--etcd", url)["run_id"]
    roles, solver = site.roles(), site.solver()
    with site.connect() as run:
        for number in range(5):
            run["tally"].command("note", number=number).wait()
    site.end(solver, *roles)
    export = ("livesteer", "history", "--dir", site.folder, "--export", site.home / "commands.sqlite")
    site.must(*export)
    if keys == "deleted":  # "Delete them when you are done"
        ask_etcd(url, "kv/deleterange", key=f"livesteer/{run_id}/".encode(), range_end=f"livesteer/{run_id}0".encode())
    said = site.call(*export)
    assert len(read_script(site.home / "commands.sqlite").entries) == 5, said


@pytest.mark.parametrize("store", ["etcd", "sqlite"])
def test_a_second_job_for_a_live_run_is_refused(site, store):
    """Each job does as examples/steered.sbatch does, which gives no --etcd, since the run keeps its log."""
    site.init(*(("--etcd", site.etcd()[1]) if store == "etcd" else ()))
    site.roles()
    first = site.solver(name="first")
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
        elsewhere = ("--nodes", "localhost", "--port", free_ports(4), "--shm-dir", site.shm)
        if site.call("livesteer", "init", "--dir", site.folder, "--resume", *elsewhere)[0] == 0:
            site.role("gateway", name="second-gateway")
            second = site.solver(name="second", LIVESTEER_NODE="localhost")
            until(lambda: second.poll() is not None or "taken the run over" in site.output("first"), "the second job")
        ticket = run["tally"].command("note", number=2)
        with suppress(livesteer.Unavailable):
            ticket.wait(10)
    site.end(first)
    assert [number for number, _ in site.summary("first")["notes"]] == [1, 2], site.output("first")


def fill(url: str) -> None:
    """Another user of that etcd takes it to its quota."""
    with suppress(OSError):
        for number in range(1000):
            ask_etcd(url, "kv/put", key=b"other/%d" % number, value=bytes(500_000))
    if not ask_etcd(url, "maintenance/alarm", action="GET").get("alarms"):
        raise RuntimeError("etcd has not reached its quota")


@pytest.mark.parametrize("etcd", ["full", "dead"])
def test_status_shows_a_log_that_takes_no_commands(site, etcd):
    server, url = site.etcd("--quota-backend-bytes", 4 << 20)
    site.init("--etcd", url)
    site.roles()
    site.solver()
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
        fill(url) if etcd == "full" else site.kill(server)
        code, said = site.call("livesteer", "command", "--dir", site.folder, "tally", "note", 2, "--timeout", 6)
        if not code:
            raise RuntimeError(f"the command was taken: {said}")
        time.sleep(3)
        code, said = site.call("livesteer", "status", "--dir", site.folder, "--json")
    assert code == 3 and json.loads(said)["problems"]


def test_a_full_etcd_refuses_commands_and_takes_them_again_once_it_has_room(site):
    _, url = site.etcd("--quota-backend-bytes", 4 << 20)
    site.init("--etcd", url)
    site.roles()
    site.solver()
    with site.connect() as run:
        run["tally"].command("note", number=1).wait()
        fill(url)
        until(lambda: "quota" in str(run.status().problems), "the status does not name the quota")
        for number in (2, 3):
            with pytest.raises(livesteer.Overloaded, match="quota"):
                run["tally"].command("note", number=number, timeout=2)
        revision = ask_etcd(url, "kv/deleterange", key=b"other/", range_end=b"other0")["header"]["revision"]
        ask_etcd(url, "kv/compaction", revision=revision, physical=True)
        ask_etcd(url, "maintenance/defragment")
        for alarm in ask_etcd(url, "maintenance/alarm", action="GET")["alarms"]:
            ask_etcd(url, "maintenance/alarm", action="DEACTIVATE", **alarm)
        assert run["tally"].command("note", number=4).wait().index == 2


def make_certificates(site: Deployment) -> None:
    """An authority with certificates for etcd and for a client, and a client's from another authority."""
    if not shutil.which("openssl"):
        pytest.skip("openssl is not on the PATH")
    for name, signer in (("ca", ""), ("other-ca", ""), ("etcd", "ca"), ("stranger", "other-ca")):
        files = ("-keyout", f"{name}.key", "-out", f"{name}.pem", "-subj", f"/O={name}")
        leaf = ("-CA", f"{signer}.pem", "-CAkey", f"{signer}.key", "-addext", "subjectAltName=IP:127.0.0.1")
        site.must("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *files, *(leaf if signer else ()))


@pytest.mark.parametrize("down", [1, 0])
def test_a_refused_certificate_is_named_though_an_endpoint_is_down(site, down):
    make_certificates(site)
    tls = ("--cert-file", "etcd.pem", "--key-file", "etcd.key", "--trusted-ca-file", "ca.pem", "--client-cert-auth")
    _, url = site.etcd(*tls, scheme="https")
    urls = [url, *[f"https://127.0.0.1:{free_ports(1)}"] * down]
    client = ("--etcd-ca", "ca.pem", "--etcd-cert", "stranger.pem", "--etcd-key", "stranger.key")
    site.init("--etcd", ",".join(urls), *client)
    _, said = site.call("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
    assert "--etcd-cert" in said and "quorum" not in said


@pytest.mark.parametrize("etcd", ["full", "roomy"])
def test_a_replay_of_a_log_at_its_quota_is_right_or_refused(site, etcd):
    """The command is acked just before etcd fills, and applies just after."""
    _, url = site.etcd("--quota-backend-bytes", 4 << 20)
    site.init("--etcd", url)
    site.roles()
    solver = site.solver()
    with site.connect() as run:
        tally = run["tally"]
        tally.command("note", number=1).wait()
        solver.send_signal(signal.SIGSTOP)  # a long step
        tally.command("note", number=2)
        if etcd == "full":
            fill(url)
        solver.send_signal(signal.SIGCONT)
        until(lambda: run["plate"].query("max", "heat").index == 2, "the command to apply")
    site.end(solver)
    ran = site.summary()
    site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
    replay = site.start("replay", *SOLVER, "--replay", "commands.sqlite", "--last", ran["step"])
    assert replay.wait(300) or site.summary("replay") == ran
