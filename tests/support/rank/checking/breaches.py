"""The helpers that tests/rank/checking/test_breaches.py shares with other tests."""

from livesteer import Field
from livesteer.model.entries import FORMAT, Command


def expect(error, contract, *evidence):
    if contract is None:
        assert error == ""
    else:
        assert f'"{contract.title}" is broken' in error and contract.value in error, error
        assert all(it in error for it in evidence), error


def water(steering, rank, side=4, ghosts=0, **fields):
    """Two patches a rank."""
    fields = fields or {"h": Field(writable=True)}
    mesh = steering.mesh("water", domain=(0, 0, 4, 1), cells=(4 * side, side), fields=fields, ghosts=ghosts)
    lefts = [(2 * rank + it) * side for it in (0, 1)]
    mesh.set_layout([0, 0], [(it, 0) for it in lefts], [(it + side, side) for it in lefts])
    return mesh


def builtin(name, **args):
    return Command("water#0", name, {"field": "h", **args}, builtin=True, format=FORMAT)
