"""A first attempt saves every step. Arguments: a folder, and any checkpoint in it to resume from."""

import sys
import time
from pathlib import Path

import livesteer

folder, saved = Path(sys.argv[1]), sys.argv[2:]
steering = livesteer.attach(resume=(folder / saved[0]).read_bytes() if saved else None)
steering.parameters("gate", opening=livesteer.Param(0.0))
for step in range(max(steering.step, 0) + 1, 10**6):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if not saved:
        (folder / f"saved-{step}").write_bytes(steering.checkpoint())
        if (folder / "end").exists():
            break
steering.close()
