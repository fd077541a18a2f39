"""A nested 3-D mesh on two nodes. One holds the coarse level, and the other a patch that covers part of it."""

import multiprocessing
import os
import sys
import time

import numpy as np

import livesteer


class Pair:
    size = 2

    def __init__(self, rank, pipe):
        self.rank, self._pipe = rank, pipe

    def minimum(self, values):
        self._pipe.send_bytes(values.tobytes())
        np.minimum(values, np.frombuffer(self._pipe.recv_bytes()), out=values)

    def broadcast(self, data, root):
        if root != self.rank:
            return self._pipe.recv_bytes()
        self._pipe.send_bytes(data)
        return data


class Content(livesteer.View):
    def evaluate(self, pieces, args):
        return sum(stack["heat"][stack.mask].sum() * stack.cell_area for stack in pieces.stacks())

    def merge(self, partials, args):
        return sum(partials)


def run(rank, pipe):
    os.environ["LIVESTEER_NODE"] = f"node{rank}"
    steering = livesteer.attach(Pair(rank, pipe))
    fields = {"heat": livesteer.Field("K", dtype="float32", writable=True)}
    box = steering.mesh(
        "box", domain=(0, 0, 0, 4, 4, 4), cells=(4, 4, 4), levels=2, ghosts=1, nested=True, fields=fields
    )
    box.view("content", "nested_simulation:Content")
    box.set_layout(np.array([rank]), np.full((1, 3), 2 * rank), np.full((1, 3), 4 + 2 * rank))
    heat = np.full((6, 6, 6), 1e30, np.float32, order="F")
    heat[1:-1, 1:-1, 1:-1] = 1 + rank
    if rank == 0:
        heat[2:4, 2:4, 2:4] = 1e30  # under the finer patch
    box["heat"] = lambda array=[heat]: array
    for step in range(10**6):
        steering.agree(1.0)
        steering.apply(step)
        steering.publish(step, float(step))
        time.sleep(0.005)


if __name__ == "__main__":
    os.environ["LIVESTEER_LAUNCHERS"] = os.path.basename(sys.executable)  # This rank starts the other.
    pipes = multiprocessing.Pipe()
    other = os.fork() == 0
    pipes[not other].close()
    run(int(other), pipes[other])
