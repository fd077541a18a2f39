"""A small solver for the tests of the operator's tools. Its command `note` records a number and the step."""

from __future__ import annotations

import argparse
import json
import pickle
import signal
import time
from pathlib import Path

import numpy as np

import livesteer


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--last", type=int, default=10**9)
    parser.add_argument("--save", type=Path, help="write a checkpoint here after close")
    parser.add_argument("--resume", type=Path)
    parser.add_argument("--replay")
    given, stop = parser.parse_args(), []
    signal.signal(signal.SIGTERM, lambda *_: stop.append(True))
    saved = pickle.loads(given.resume.read_bytes()) if given.resume else {}
    step, notes, heat = saved.get("step", 0), saved.get("notes", []), saved.get("heat", np.zeros((256, 256)))
    steering = livesteer.attach(resume=saved.get("steering"), replay=given.replay)
    plate = steering.mesh(
        "plate", domain=(0, 0, 1, 1), cells=(256, 256), fields={"heat": livesteer.Field("K", writable=True)}
    )
    plate.set_layout(level=0, lo=(0, 0), hi=(256, 256))
    plate["heat"] = (lambda: heat) if hasattr(plate, "bound") else heat  # The first release took no functions.
    tally = steering.parameters("tally", level=livesteer.Param(0.0))

    @tally.command
    def note(target, number: int, text: str = ""):
        notes.append([number, steering.step])

    while step < given.last and not stop:
        time.sleep(0.01)
        step += 1
        steering.apply(step)
        steering.publish(step, float(step))
    steering.close()
    if given.save:
        state = {"step": step, "notes": notes, "heat": heat, "steering": steering.checkpoint()}
        given.save.write_bytes(pickle.dumps(state))
    print(json.dumps({"step": step, "notes": notes, "heat": float(heat.sum())}), flush=True)


if __name__ == "__main__":
    main()
