"""Jobs of tests/solvers/resuming.py, which a test holds at chosen steps."""

from __future__ import annotations

import asyncio
import json
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

import livesteer
from livesteer.model.cluster import load_cluster
from tests.support import SOLVERS
from tests.support.deployment import Deployment, until
from tests.support.taking_over import take_over_in_place

SOLVER = SOLVERS / "resuming.py"


class Job:
    """One start of the solver. Its last checkpoint has its name."""

    def __init__(self, site: Deployment, name: str, source: Path | None = None, **options: Any) -> None:
        self.site, self.name = site, name
        env = {"LIVESTEER_DIR": "" if "replay" in options else str(site.folder)}
        env |= {"PYTHONPATH": str(source)} if source else {}
        revise = options.pop("revise", "")
        if "replay" in options or source:
            env |= {"LIVESTEER_REVISE": revise}
        elif (skip := options.pop("skip", [])) or revise:
            take_over(site, skip)
        self.process = site.start(
            name, sys.executable, SOLVER, json.dumps({"name": name, "untimed": bool(source), **options}), env=env
        )

    def reach(self, where: int | str) -> None:
        until((self.site.home / f"{self.name}-{where}").exists, f"{self.name} to reach {where}")

    def leave(self, where: int | str) -> None:
        (self.site.home / f"{self.name}-{where}.go").touch()

    def result(self) -> Any:
        """Its final state, or its last words."""
        return self.site.output(self.name)[-300:] if self.process.wait(120) else self.site.summary(self.name)

    def state(self) -> dict[str, Any]:
        if isinstance(result := self.result(), str):
            raise RuntimeError(result)
        return result


def take_over(site: Deployment, skip: list[int]) -> None:
    """In place. The gateway is killed for that, and started again."""
    site.kill(*site.running("gateway"))
    asyncio.run(take_over_in_place(site.folder, load_cluster(site.folder), skip))
    site.role("gateway")


def patiently(ask: Any) -> Any:
    def answer() -> Any:
        with suppress(livesteer.SteeringError, KeyError):
            return ask()

    return until(answer, "an answer")


def connect(site: Deployment) -> Any:
    run = patiently(lambda: livesteer.connect(site.folder, timeout=30))
    patiently(lambda: run["tide"])
    return run


def replayed(site: Deployment, **options: Any) -> Any:
    program = site.home / "earlier-livesteer" if "source" in options else "livesteer"
    log = site.home / f"commands{len(site.jobs)}.sqlite"
    site.must(program, "history", "--dir", site.folder, "--export", log)
    return Job(site, "replay", replay=str(log), **options).result()


def applied(ticket: Any) -> Any:
    if (outcome := patiently(ticket.wait)).status != "applied":
        raise RuntimeError(outcome)
    return outcome
