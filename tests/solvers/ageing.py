"""A field that holds the step's number."""

from still import mesh, run

water = mesh("water", (0, 0, 8, 8), (8, 8), {"age": ""})


def advance(step, effects):
    water["age"][...] = step


run(advance)
