"""A solver that doubles an array parameter which has no default."""

from reporting import run, steering

from livesteer import Param

given = steering.parameters("given", weights=Param(type="array"))
run(lambda: None, lambda: 0 if given["weights"] is None else (given["weights"] * 2).max())
