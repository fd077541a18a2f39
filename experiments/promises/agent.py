"""`livesteer agent`, which also writes down how many boundaries its courier has sent, and over what transport."""

from __future__ import annotations

from pathlib import Path

from livesteer.agent.fast_path import Courier
from livesteer.cli import main

take_count = Courier.take_count


def noting(courier: Courier) -> int:
    if (count := take_count(courier)) and courier._link:
        with Path("couriers").open("a") as file:
            print(type(courier._link.transport).__name__, count, file=file)
    return count


if __name__ == "__main__":
    Courier.take_count = noting
    main(prog_name="livesteer")
