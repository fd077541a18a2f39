"""A command declares the nest again in another place."""

from still import mesh, run, steering

mesh("nest", (0, 0, 8, 8), (8, 8), {"level": "m"})
steering.parameters("job").command(lambda target: None, name="move", effects=("move",))


def advance(step, effects):
    if "move" in effects:
        steering.delete("nest")
        mesh("nest", (8, 0, 16, 8), (8, 8), {"level": "m"})


run(advance)
