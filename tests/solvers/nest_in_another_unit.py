"""A command declares the nest again, with its field in the unit that the argument names."""

import sys

from still import mesh, run, steering

mesh("nest", (0, 0, 8, 8), (8, 8), {"level": "m"})
steering.parameters("job").command(lambda target: None, name="move", effects=("move",))


def advance(step, effects):
    if "move" in effects:
        steering.delete("nest")
        mesh("nest", (0, 0, 8, 8), (8, 8), {"level": sys.argv[1]})["level"][...] = 5


run(advance)
