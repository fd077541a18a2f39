"""What a client is told once its run has been taken over."""

from __future__ import annotations

import signal

import pytest

import livesteer
from livesteer.front import tokens
from tests.support.jobs import Job, connect, patiently
from tests.support.system.backup import add, start, start_roles


def take_over(site, *options):
    """Returns the new roles and the job, which stands at step 40."""
    site.must("livesteer", "branch", site.home / "new", "--take-over", "--dir", site.folder, *options)
    site.folder = site.home / "new"
    roles, job = start_roles(site), Job(site, "second", last=10**6, pauses=[40, 80])
    job.reach(40)
    return roles, job


def test_the_parents_gateway_does_not_call_a_command_of_the_branch_lost(site):
    parent, roles = site.folder, start(site, 1)
    token, job = tokens.issue(parent, "ben", True), Job(site, "first", last=10**6, pauses=[10, 30])
    with connect(site) as run:
        add(job, 10, run, 1.0)
    site.kill(job.process, *roles)
    roles, job = take_over(site)
    with livesteer.connect(site.folder, token=token, timeout=60) as run:
        patiently(run.objects)
        job.reach(40)
        ticket = run["water"].add("level", 1.0)
        site.kill(job.process, *roles)
        site.folder = parent
        site.role("gateway", name="parent")
        patiently(run.status)
        with pytest.raises(livesteer.Unavailable, match="has gone on in"):
            ticket.wait(timeout=3)


def test_a_command_in_doubt_does_not_keep_a_client_from_hearing_of_a_loss(site):
    roles, job = start(site, 1), Job(site, "first", last=10**6, pauses=[10, 30])
    job.reach(10)
    with connect(site) as run:
        site.must("livesteer", "backup", "backup", "--dir", site.folder)
        add(job, 10, run, 1000.0)
        job.reach(30)
        roles[0].send_signal(signal.SIGSTOP)
        with pytest.raises(livesteer.Unavailable, match="not known whether") as doubt:
            run["water"].add("level", 1.0, timeout=1)
        site.kill(job.process, *roles)
        take_over(site, "--from", "backup", "--accept-loss")
        with pytest.raises(livesteer.BadRequest, match="backup that lacks this client's command 1"):
            run["water"].add("level", 1.0, timeout=30)
        with pytest.raises(livesteer.Unavailable, match=r"not known whether.*has been restored"):
            doubt.value.ticket.wait()
