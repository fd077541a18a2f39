"""A simulation of one rank with a mesh that can be deleted, which resumes from the checkpoint that it is given."""

import itertools
import signal
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Field, Param


def main(checkpoint: Path) -> None:
    is_resumed = checkpoint.exists()
    steering = livesteer.attach(None, resume=checkpoint.read_bytes() if is_resumed else None)
    job = steering.parameters("job", gain=Param(0.0), has_pond=Param(True))
    depth = np.ones((2, 4))
    pond = steering.mesh("pond", domain=(0, 0, 32, 16), cells=(4, 2), fields={"depth": Field("m", low=0, high=10)})
    pond.set_layout(0, (0, 0), (4, 2))
    pond["depth"] = lambda: depth
    frames = {}  # How many had been kept, after each step.
    for step in itertools.count(2 if is_resumed else 0):
        steering.agree(1.0)
        steering.apply(step, step)
        steering.publish(step, step)
        if step == 1:
            checkpoint.write_bytes(steering.checkpoint())
        if pond is not None and not job["has_pond"]:
            steering.delete("pond")
            pond = None
        time.sleep(1.0 if checkpoint.with_name("slow").exists() else 0.02)
        frames[step] = steering._boundary._voter.published
        for order in checkpoint.parent.glob("die unkept since *"):  # It names a step that a client has seen.
            if frames[int(order.name.split()[-1]) - 1] == frames[step]:
                signal.raise_signal(signal.SIGKILL)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
