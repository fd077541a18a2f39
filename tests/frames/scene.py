"""One rank that keeps whichever steps a test says, and its agent's view of them."""

import numpy as np

from livesteer import Field
from livesteer.agent.frames import NodeFrames
from livesteer.frames.writer import FrameWriter
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.objects import Mesh, Points
from livesteer.rank.publishing.publisher import Publisher

KEY = "water#0"
DOMAIN = (0, 0, 6, 1)


class Scene:
    """A mesh of six patches. They are too large to go in a header, unless `cells` is small."""

    def __init__(self, folder, ghosts=0, cells=32, rank=0, levels=1):
        self.writer = FrameWriter(folder / "node", 1, rank, 2)
        self.writer.appear(0, 0)
        self.publisher, self.frames = Publisher(self.writer), NodeFrames(folder / "node")
        fields = {"level": Field("m", writable=True), "bed": Field("m", static=True, writable=True)}
        shape = {"cells": (6 * cells, cells), "levels": levels, "ratio": 2, "ghosts": ghosts}
        self.water = Mesh(spatial_spec("water", "mesh", DOMAIN, fields, None, **shape), 0, self.publisher)
        self.lo = np.stack([np.arange(6) * cells, np.zeros(6, int)], axis=1)
        self.water.set_layout(np.zeros(6), self.lo, self.lo + cells)
        self.shape = (6, cells + 2 * ghosts, cells + 2 * ghosts)
        self.water["bed"] = self.filled(-1.0)
        self.objects, self.step, self.serial = [self.water], 0, 0

    def points(self, name, **fields):
        self.objects.append(Points(spatial_spec(name, "points", DOMAIN, fields, None), 0, self.publisher))
        return self.objects[-1]

    def filled(self, value, in_place=False):
        array = self.publisher.empty(self.shape, np.float64, in_place)
        array[...] = value
        return array

    def compute(self):
        """A step into a new lent array, and the reduction that ends it."""
        self.step += 1
        old = self.water["level"] if "level" in self.water.bound else None
        level = self.filled(self.step)
        self.water["level"] = lambda: level
        if old is not None:
            self.publisher.release(old)
        self.prove()

    def prove(self):
        self.writer.prove(self.serial, self.writer.offers)

    def advance(self):
        self.compute()
        return self.publish()

    def publish(self, lasting=False):
        """The frame, or None if there was no room."""
        self.serial += 1
        kept = self.publisher.publish(self.serial, self.step, self.step / 10, 0, self.objects, lasting)
        self.publisher.bindings.end_bounds()
        self.frames.scan()
        frame = self.frames.frame(1, self.serial)
        assert frame is None or kept
        return frame

    def read(self, serial, name):
        """As an agent that has not seen the frame before."""
        frames = NodeFrames(self.writer.folder.path)
        frames.scan()
        return field(frames.frame(1, serial), name)

    def copied(self):
        """The fields whose time counts towards that of a fresh frame."""
        return list(self.publisher._showings[KEY].costs.expected_s)

    @property
    def copies(self):
        """How many times over the rank's buffers would hold a field."""
        return sum(self.writer.control.pages) // (8 * np.prod(self.shape))


def field(frame, name):
    return frame.pieces(KEY).parts[0].fields[name]
