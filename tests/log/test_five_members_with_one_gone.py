"""Five members of the run's own etcd, of which one stays away while the others are restarted one at a time."""

from __future__ import annotations

import shutil
from contextlib import suppress
from typing import Any

import pytest

import livesteer
from tests.support.deployment import deployment, until

pytestmark = pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not on the PATH")


@pytest.mark.parametrize("gone", ["after a start that failed", "at once"])
def test_the_others_can_be_restarted_one_at_a_time(tmp_path, gone):
    def start(index: int, name: str) -> Any:
        return site.role("log", "--index", index, name=name)

    def votes(name: str) -> bool:
        return "is a voter" in site.output(name)

    with deployment(tmp_path) as site:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 5))
        members = [start(index, f"first{index}") for index in range(5)]
        until(lambda: all(votes(f"first{index}") for index in range(5)), "all five to vote")
        site.role("gateway", "--index", 0)
        site.role("station")
        site.role("agent")
        site.solver()
        with site.connect(timeout=20) as run:
            run["tally"].command("note", number=0).wait()
            site.kill(members[4])
            if gone == "after a start that failed":  # with no room for its etcd's 64 MB file, as on a full disk
                words = ("livesteer", "log", "--dir", site.folder, "--index", 4)
                failing = site.start("full", "sh", "-c", 'ulimit -f 8192; exec "$@"', "sh", *words)
                until(lambda: "starts over" in site.output("full"), "the member to fail")
                site.end(failing)

            for index in (3, 2):
                site.end(members[index])
                start(index, f"again{index}")
                with suppress(TimeoutError):
                    until(lambda index=index: votes(f"again{index}"), "the member to rejoin", 20)
            try:
                status = run["tally"].command("note", number=1).wait().status
            except livesteer.Unavailable as error:
                status = str(error)
            assert status == "applied", "four of the five members are running, with sound disks"
