"""The helpers that tests/views/test_commands.py shares with other tests."""

import numpy as np
from msgspec.structs import replace

from livesteer import commands
from livesteer.compat.rules import CURRENT
from livesteer.model.parts import Packed
from livesteer.model.pieces import interior


class Target(dict):
    rules = CURRENT

    def __init__(self, spec, part):
        self.spec, self._part, self.edited = spec, part, []

    @property
    def layout(self):
        return self._part.layout

    def array(self, field):
        return self._part.fields[field]

    def part(self):
        return self._part

    def announce(self, field, rows):
        pass

    def edit(self, field, rows, announced):
        self.edited += rows.tolist()
        return self._part.fields[field]


def declared(spec):
    return replace(spec, commands={name: command for name, (command, _) in commands.builtin_commands(spec).items()})


def as_bound(spec, parts):
    """Ranks hold patches of different sizes as lists. Only frames pack them."""
    for part in parts:
        for name, storage in part.fields.items():
            if isinstance(storage, Packed):
                rows = part.layout.row.tolist()
                part.fields[name] = [np.zeros(1)] * (max(rows, default=0) + 1)
                for patch, row in enumerate(rows):
                    part.fields[name][row] = np.pad(interior(spec, part.layout, storage, patch, name), spec.ghosts)
    return parts
