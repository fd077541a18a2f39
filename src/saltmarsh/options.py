"""Everything that a run can be told, with its limits."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path

from saltmarsh.errors import SaltmarshError

PATCH_SIZE_MAX = 64
GAUGES_MAX = 4096
FRAMES = ("lent", "copied", "shared")
TURN_S_MAX = 86_400.0
RING_STEPS = 256  # that a gauge remembers
DRY_M = 0.02  # shallower water doesn't count as flooding

_LIMITS: dict[str, tuple[float, float]] = {
    "ranks": (1, 16384),
    "patches": (32, 20_000_000),
    "patch_size": (4, PATCH_SIZE_MAX),
    "steps": (0, 2**53),
    "duration": (0, 1e9),
    "regrid_every": (1, 10**9),
    "move_fraction": (0, 1),
    "work": (1, 10_000),
    "pace_ms": (0, 60_000),
    "seed": (0, 2**63 - 1),
    "upheaval_every": (0, 2**53),
    "upheaval_fraction": (0, 1),
    "upheaval_regrids": (1, 1000),
    "gauges": (0, GAUGES_MAX),
    "checkpoint_every": (1, 2**53),
    "checkpoints_kept": (1, 10_000),
    "warm_up": (0, 2**53),
    "alternate": (0, 2**53),
    "nodes": (0, 16384),
    "first_rank": (0, 16383),
    "local_ranks": (0, 16384),
    "base_port": (0, 65535),
}


def flag(name: str) -> str:
    """An option's name as it is typed."""
    return "--" + name.replace("_", "-")


@dataclass(frozen=True, slots=True)
class Options:
    """The command line's options under their Python names. `saltmarsh --help` describes them."""

    # These decide the result.
    patches: int = 512
    patch_size: int = 32
    regrid_every: int = 4
    seed: int = 0
    gauges: int = 16
    witness: bool = False
    one_field: bool = False
    closed: bool = False
    # These decide only where the work is done and how long it takes.
    ranks: int = 4
    steps: int = 200
    duration: float = 0.0
    work: float = 1.0
    pace_ms: float = 0.0
    placement: str = "curve"
    move_fraction: float = 0.03
    upheaval_at: tuple[int, ...] = ()
    upheaval_every: int = 0
    upheaval_fraction: float = 0.15
    upheaval_regrids: int = 1
    steering: bool = True
    frames: str = "lent"
    in_place: bool = False
    bounds: bool = True
    replay: str | Path | None = None
    skip_command: tuple[int, ...] = ()
    checkpoint_dir: str | Path | None = None
    checkpoint_every: int = 10_000
    checkpoints_kept: int = 3
    resume: bool = False
    step_log: str | Path | None = None
    warm_up: int = 0
    alternate: int = 0
    turn: float | None = None
    nodes: int = 0
    pin: tuple[int, ...] = ()
    pid_file: str | Path | None = None
    first_rank: int = 0
    local_ranks: int = 0
    coordinator: str | None = None
    listen: str = "127.0.0.1"
    advertise: str | None = None
    base_port: int = 0

    def __post_init__(self) -> None:
        for name, (low, high) in _LIMITS.items():
            if not low <= getattr(self, name) <= high:
                raise SaltmarshError(f"{flag(name)} must be between {low} and {high}, not {getattr(self, name)}")
        local = self.ranks_here
        conflicts = (
            (self.patch_size % 2, "--patch-size must be even, so that a patch splits into four"),
            (self.placement not in ("curve", "scattered"), "--placement must be curve or scattered"),
            (self.frames not in FRAMES, "--frames must be lent, copied or shared"),
            (self.in_place and self.steering and self.frames == "lent", "--in-place needs --frames copied or shared"),
            (self.resume and not self.checkpoint_dir, "--resume needs --checkpoint-dir"),
            (self.replay and not self.steering, "--replay applies logged commands: leave out --no-steering"),
            (self.alternate and not self.steering, "--alternate turns steering on and off: leave out --no-steering"),
            (self.alternate and self.replay, "--alternate would skip logged commands: leave it out of a --replay"),
            (self.alternate % self.regrid_every, "--alternate must be a multiple of --regrid-every, for a fair mean"),
            (not 0 <= (self.turn or 0) <= TURN_S_MAX, f"--turn must be between 0 and {TURN_S_MAX:g} seconds"),
            (self.turn is not None and self.alternate, "--turn and --alternate both switch steering: choose one"),
            (self.turn is not None and (self.replay or self.resume), "--turn would skip logged commands: leave it out"),
            (not local or local[-1] >= self.ranks, "--first-rank and --local-ranks must stay within --ranks"),
            (len(local) < self.ranks and not self.coordinator, "ranks on other machines need --coordinator HOST:PORT"),
            (self.base_port + len(local) > 65536, "--base-port leaves no room for a port for each local rank"),
        )
        for broken, message in conflicts:
            if broken:
                raise SaltmarshError(message)

    @property
    def ranks_here(self) -> range:
        """The ranks that this machine starts."""
        return range(self.first_rank, self.first_rank + self.local_ranks if self.local_ranks else self.ranks)

    @property
    def problem(self) -> dict[str, int]:
        """The options that decide the result, which all machines and any checkpoint must share."""
        names = ("patches", "patch_size", "regrid_every", "seed", "gauges", "witness", "one_field", "closed")
        return {name: getattr(self, name) for name in names}
