from typing import ClassVar

from livesteer import Param, View


class Echo(View):
    """Gives back `every`. Its arguments have the names of the clients' options."""

    params: ClassVar = {"every": Param(10), "timeout": Param(1.0), "allow_partial": Param(False)}

    def evaluate(self, pieces, args):
        return args["every"]

    def merge(self, partials, args):
        return args["every"]
