"""A cluster that runs Abacus in place of Saltmarsh."""

from __future__ import annotations

import os
import sys
from typing import Any

import msgspec

from bench.record import Logged
from faults.stage import ROOT, Stage
from livesteer.model.entries import Command


def _plain(command: Command) -> dict[str, Any]:
    args = msgspec.to_builtins(command.args, enc_hook=lambda array: array.tolist())
    return {"key": command.key, "name": command.name, "args": args, "parts": list(map(_plain, command.parts))}


def _mark(command: Command) -> float:
    if command.parts:
        return _mark(command.parts[0])
    return -command.args["index"] if command.name == "cancel" else command.args["value"]


class AbacusStage(Stage):
    MESH, CLIENTS = "plate", "faults.abacus.clients"

    def launch(self, ranks: int, resume: bool = False) -> None:
        argv = [sys.executable, "-m", "mpi4py", "-m", "faults.abacus.simulation", self.folder]
        argv += ["--memory", self.setting.memory, "--agree" if self.setting.agree else "--no-agree"]
        argv += [f"--stride={self.setting.stride}", "--last" if self.setting.names_last else "--no-last"]
        argv += ["--one-call"] * self.setting.one_call
        argv += [f"--step-s={self.setting.step_s}"] if self.setting.step_s else []
        path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
        env = {"PYTHONPATH": path, "MPIR_CVAR_ENABLE_HEAVY_YIELD": "1"}  # ranks that share a core must not spin
        self.cluster.start_command(argv, env=env, ranks=ranks)

    def history(self) -> list[Logged]:
        records = self.records()
        entries = [it for it in records if not (it.outcome and it.outcome.action)]
        actions = [it.outcome for it in records if it.outcome and it.outcome.action]
        self.trial.commands = [_plain(it.command) for it in entries]
        self.trial.actions = {it.index: (it.status, it.step) for it in actions}
        return [self.logged(it, {"value": _mark(it.command)}) for it in entries]
