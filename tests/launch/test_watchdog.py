"""The watchdog's looks are counted, so these take them by hand, at real processes."""

from __future__ import annotations

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack

import psutil
import pytest

from livesteer.launch import watchdog
from livesteer.launch.watchdog import IDLE_LOOKS_MAX, Heartbeat, Watchdog
from tests.support import wait_until
from tests.support.deployment import deployment, until

SPIN = "while True: pass"


@pytest.fixture
def program():
    with ExitStack() as stack:

        def start(code: str, status: str) -> psutil.Process:
            argv = [sys.executable, "-c", f"print(flush=True)\n{code}"]
            child = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.PIPE))
            stack.callback(child.kill)
            child.stdout.readline()
            process = psutil.Process(child.pid)
            if status == psutil.STATUS_STOPPED:
                process.suspend()
            wait_until(lambda: process.status() == status)
            return process

        yield start


def looks(dog: Watchdog, process: psutil.Process, count: int) -> list[bool]:
    return [bool(dog.frozen({"role": process.pid})) for _ in range(count)]


def serving(dog: Watchdog) -> Heartbeat:
    (heartbeat := dog.watch("role")).reset(has_beaten=True)
    return heartbeat


@pytest.mark.parametrize("status", [psutil.STATUS_STOPPED, psutil.STATUS_SLEEPING])
async def test_a_role_that_is_stopped_or_deadlocked_is_frozen_after_some_looks_in_a_row(program, status):
    dog, process = Watchdog(), program("import signal; signal.pause()", status)
    heartbeat = serving(dog)
    assert not any(looks(dog, process, IDLE_LOOKS_MAX - 1))
    heartbeat.keep_beating()
    assert looks(dog, process, IDLE_LOOKS_MAX + 1) == [False] * IDLE_LOOKS_MAX + [True]


def test_a_role_that_computes_or_waits_for_a_core_is_frozen_only_after_much_cpu_time(program, monkeypatch):
    dog, process = Watchdog(), program(SPIN, psutil.STATUS_RUNNING)
    serving(dog)
    assert not any(looks(dog, process, 10 * IDLE_LOOKS_MAX))
    monkeypatch.setattr(watchdog, "CPU_S_MAX", 0.2)
    wait_until(lambda: any(looks(dog, process, 1)))


def test_a_loop_that_waits_for_a_busy_thread_is_not_frozen(program):
    code = "import threading; threading.Thread(target=sum, args=[range(1 << 60)]).start(); threading.Event().wait()"
    dog, process = Watchdog(), program(code, psutil.STATUS_SLEEPING)
    serving(dog)
    for _ in range(IDLE_LOOKS_MAX + 1):
        before_s = sum(process.cpu_times()[:2])
        wait_until(lambda before_s=before_s: sum(process.cpu_times()[:2]) > before_s + 0.15)
        assert looks(dog, process, 1) == [False]


def test_a_loop_that_waits_for_a_starved_thread_is_not_frozen(program):
    """These looks are so close together that the thread gets almost no CPU time between them."""
    code = """import hashlib, threading
threading.Thread(target=hashlib.pbkdf2_hmac, args=['sha1', b'', b'', 1 << 30]).start()
threading.Event().wait()"""
    dog, process = Watchdog(), program(code, psutil.STATUS_SLEEPING)
    wait_until(lambda: sum(it.user_time for it in process.threads() if it.id != process.pid) > 0.05)
    serving(dog)
    assert not any(looks(dog, process, 10 * IDLE_LOOKS_MAX))


def test_a_log_member_or_a_starting_role_is_frozen_only_if_it_or_its_child_is_stopped(program):
    code = "import subprocess; subprocess.run(['sleep', '600'])"
    dog, keeper = Watchdog(), program(code, psutil.STATUS_SLEEPING)
    (etcd,) = wait_until(keeper.children)
    try:
        dog.watch("role")
        assert not any(looks(dog, keeper, 2 * IDLE_LOOKS_MAX))
        etcd.suspend()
        wait_until(lambda: etcd.status() == psutil.STATUS_STOPPED)
        assert looks(dog, keeper, IDLE_LOOKS_MAX)[-2:] == [False, True]
    finally:
        etcd.kill()


def test_frozen_roles_come_back_with_no_person_and_a_suspended_one_is_left_alone(tmp_path):
    with deployment(tmp_path) as site:
        site.init()
        supervisors = {it: psutil.Process(site.role(it, "--supervise").pid) for it in ("gateway", "station", "agent")}
        site.solver()
        with site.connect() as run:
            run["tally"].command("note", number=1).wait()
            roles = {name: it.children()[0] for name, it in supervisors.items()}
            for process in (supervisors["agent"], *roles.values()):
                os.kill(process.pid, signal.SIGSTOP)
            for name in ("gateway", "station"):
                until(lambda name=name: f"{name}0 was frozen" in site.output(name), f"the {name}'s restart")
            supervisors["agent"].resume()  # It has been suspended for as long as the others took to act.
            roles["agent"].resume()
            assert run["tally"].command("note", number=2).wait().index == 2
            assert run["plate"].max("heat").complete
            assert supervisors["agent"].children() == [roles["agent"]]
            roles["agent"].suspend()
            until(lambda: "agent0 was frozen" in site.output("agent"), "the agent's restart")
            assert run["tally"].command("note", number=3).wait().index == 3


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")
def test_a_job_that_is_suspended_again_and_again_keeps_its_log_member(tmp_path):
    """Jobs take turns so under gang scheduling. A supervisor that is continued first finds its role still stopped."""
    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
        supervisor = psutil.Process(site.role("log", "--index", 0, "--supervise").pid)
        until(lambda: "keeping etcd running" in site.output("log"), "the member")
        (keeper,) = supervisor.children()
        for _ in range(IDLE_LOOKS_MAX + 1):
            keeper.suspend()
            supervisor.suspend()
            time.sleep(watchdog.LOOK_S)
            supervisor.resume()
            time.sleep(0.2)
            assert "was frozen" not in site.output("log")
            keeper.resume()
