"""Ways in which solvers keep a field. Each adds 1 at every step, and `present` is the function that it binds."""

import numpy as np

SHAPE = (4, 4)


class InPlace:
    def __init__(self, steering):
        self.steering = steering
        self.u = np.zeros(SHAPE)

    def present(self):
        return self.u

    def advance(self):
        self.u += 1

    def after_apply(self):
        pass


class NewArrays(InPlace):
    def advance(self):
        self.u = self.u + 1


class Swapping(InPlace):
    spare = None

    def advance(self):
        self.u, self.spare = np.add(self.u, 1, out=self.spare), self.u


class RingOfThree(InPlace):
    """It writes to every array at every step, and picks one by index."""

    def __init__(self, steering):
        self.ring = np.zeros((3, *SHAPE))
        self.turn = 0

    def present(self):
        return self.ring[self.turn % 3]

    def advance(self):
        self.ring[(self.turn + 1) % 3] = self.present() + 1
        self.ring[(self.turn + 2) % 3] = -1
        self.ring[self.turn % 3] = -2
        self.turn += 1


class MovingAfterApply(NewArrays):
    """As a filter or a regrid does."""

    def after_apply(self):
        self.u, old = self.u.copy(), self.u
        old.fill(-1)


class Listed(InPlace):
    def __init__(self, steering):
        self.patches = [np.zeros(SHAPE), None]

    def present(self):
        return self.patches

    def advance(self):
        self.patches[0] = self.patches[0] + 1


class Lent(InPlace):
    def advance(self):
        old = self.u
        self.u = np.add(old, 1, out=self.steering.empty(SHAPE))
        if old.base is not None:
            self.steering.release(old)


class Shared(InPlace):
    def __init__(self, steering):
        super().__init__(steering)
        self.u = steering.share(self.u)

    def advance(self):
        self.steering.writing(self.u)
        self.u += 1


STYLES = [InPlace, NewArrays, Swapping, RingOfThree, MovingAfterApply, Listed, Lent, Shared]
