"""The helpers that tests/client/test_labelled_scatters.py shares with other tests."""

from msgspec.structs import replace

from livesteer import commands
from livesteer.client import arguments
from livesteer.client.declared import Declared
from livesteer.model.spec import Field, ObjectSpec


def sent(values, *more, kind="mesh", domain=(0, 10, 4, 16), crs="", mesh=None, **named):
    target = Declared()
    spec = ObjectSpec(
        "m", kind, domain=domain, fields={"f": Field("mm/h", writable=True)}, regions={"west": [0, 10, 2, 16]}, crs=crs
    )
    spec = replace(spec, **mesh or {})
    target.spec = replace(spec, commands={name: it[0] for name, it in commands.builtin_commands(spec).items()})
    return commands.prepare(
        target.spec, "scatter", arguments.for_command(target, "scatter", ("f", values, *more), named)
    )[0]
