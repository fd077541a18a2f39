"""A rank that keeps a few frames, forks, and waits for its input to close."""

import os
import pathlib
import sys

from tests.frames.scene import Scene

scene = Scene(pathlib.Path(sys.argv[1]))
scene.frames.scan = lambda: None  # the agent is another process
scene.water["bed"] = scene.filled(1.0)
for _ in range(5):
    scene.advance()
    scene.water.edit("bed")
if os.fork():  # the child outlives the rank
    print(flush=True)
sys.stdin.read()
