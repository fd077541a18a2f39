"""Takes a built-in command from a client's arguments to its staged write on each rank."""

import numpy as np

from livesteer import commands
from livesteer.model import params
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from tests.support.views.commands import Target, declared
from tests.views.meshes import carried


def write(spec, parts, name, **args):
    """Returns the pieces and the shortfall, of all ranks together."""
    spec = declared(spec)
    wire, _ = commands.prepare(spec, name, carried(args))
    bound = params.bind(spec, spec.commands[name].params, carried(wire))
    targets = [Target(spec, part) for part in parts]
    staged = [commands.stage(target, name, **bound) for target in targets]
    assert not any(target.edited for target in targets)
    for it in staged:
        it.commit()
    shortfalls = [it.shortfall for it in staged if it.shortfall]
    return sum(it.pieces for it in staged), sum(shortfalls[1:], shortfalls[0]) if shortfalls else None


def one_patch(cells, domain=(0, 0, 1000, 1000), field=None, **more):
    """A mesh with the field "f", which is `cells` itself."""
    field = field or Field("m", dtype=cells.dtype.name, writable=True)
    spec = ObjectSpec("m", "mesh", 0, domain, cells.shape[::-1], fields={"f": field}, **more)
    layout = Layout(np.array([0]), np.zeros((1, cells.ndim), int), np.array([cells.shape[::-1]]), np.array([0]))
    return spec, [MeshPart(0, layout, {"f": cells[None]})]
