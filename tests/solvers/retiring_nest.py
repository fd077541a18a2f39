"""A mesh with a command that deletes it."""

from still import mesh, run, steering

steering.parameters("job")


@mesh("nest", (0, 0, 8, 8), (8, 8), {"level": "m"}).command(effects=("retire",))
def retire(target, label: str):
    pass


def advance(step, effects):
    if "retire" in effects:
        steering.delete("nest")


run(advance)
