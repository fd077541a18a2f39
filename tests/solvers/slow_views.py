"""Views that compute for long, which agents import."""

import time
from pathlib import Path
from typing import ClassVar

import livesteer


def compute(seconds, clock=time.thread_time):
    until = clock() + seconds
    while clock() < until:
        pass


class Count(livesteer.View):
    def evaluate(self, pieces, args):
        return pieces.count

    def merge(self, partials, args):
        return sum(partials)


class FitEach(Count):
    params: ClassVar = {"each_s": livesteer.Param(0.0)}

    def evaluate(self, pieces, args):
        compute(args["each_s"] * pieces.count)
        return 1


class Fit(Count):
    params: ClassVar = {"fails": livesteer.Param(False), "guess": livesteer.Param(0)}

    def evaluate(self, pieces, args):
        compute(0.3, time.monotonic)  # On a busy host, so much CPU time could outlast the query's timeout.
        if args["fails"]:
            raise ValueError("the fit did not converge")
        return 1


class FickleFit(Count):
    """It is slow only when it is given a file to mark."""

    params: ClassVar = {"mark": livesteer.Param("")}

    def evaluate(self, pieces, args):
        if args["mark"]:
            Path(args["mark"]).touch()
            compute(0.2)
            Path(args["mark"]).with_suffix(".ended").touch()
        return 1
