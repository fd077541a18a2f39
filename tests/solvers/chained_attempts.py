"""As many attempts as the argument says, of five steps each, and each from the checkpoint of the last."""

import pathlib
import sys

import livesteer

saved = pathlib.Path("checkpoint")
for _ in range(int(sys.argv[1])):
    with livesteer.attach(folder="run", resume=saved.read_bytes() if saved.exists() else None) as steering:
        steering.parameters("breach", inflow=livesteer.Param(1.0))
        first = max(steering.step, 0) + 1
        for step in range(first, first + 5):
            steering.agree(1.0)
            steering.apply(step, float(step))
            steering.publish(step, float(step))
        saved.write_bytes(steering.checkpoint())
