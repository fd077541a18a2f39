"""The hot spots, compiled from native/. Grids and tables are opaque. `views.formats` packs questions."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np

from livesteer.model.entries import Command, Entry

_Buffer = bytes | bytearray | memoryview | np.ndarray
_Floats = tuple[float, ...]
_ByAxis = int | tuple[int, ...]

def grid(
    dim: int,
    low: _Floats,
    high: _Floats,
    density: _Floats,
    slack: _Floats,
    counts: tuple[int, ...],
    levels: tuple[Any, ...],
    /,
) -> object:
    """Each level is its scales, its spacings, and then each axis's marks. All have three axes."""

def table(name: str, grid: object, patches: int, layouts: list[Any], ranks: list[int], /) -> object:
    """Raises UsageError if a patch doesn't fit the grid."""

def check(pieces: Any, field: str, /) -> None:
    """Raises UsageError unless every patch fits its array of a stored field."""

def extent(lo: np.ndarray, hi: np.ndarray, row: np.ndarray, margin: _ByAxis, /) -> tuple[int, tuple[int, ...] | None]:
    """The rows that a layout needs, and its patches' shape plus the margin, with x last, or None if they differ."""

def pack(to: np.ndarray, patches: list[Any], rows: np.ndarray, ghosts: tuple[int, ...], /) -> None:
    """Copy these rows of a list end to end, without their ghosts and with x fastest. They must fill `to`."""

def views(
    table: object, ndarray: type, dtype: np.dtype, starts: np.ndarray, shapes: np.ndarray, strides: np.ndarray | None, /
) -> list[np.ndarray]:
    """An array at each address, none of which may be 0. `table` is the capsule of NumPy's functions."""

def patches_fit(
    patches: list[Any], kind: type, dtype: np.dtype, lo: np.ndarray, hi: np.ndarray, row: np.ndarray, margin: _ByAxis, /
) -> bool:
    """Whether all are None or plain arrays of that dtype, and each that the layout names has its box's shape."""

def core() -> int: ...
def held_s() -> float: ...
def queued_s() -> float | None: ...
def cover(table: object, /) -> bytes: ...
def cover_points(ids: np.ndarray, positions: np.ndarray, keep: np.ndarray, low: _Floats, high: _Floats, /) -> bytes: ...
def answer(
    questions: _Buffer,
    pieces_of: Callable[[str], Any],
    in_python: Callable[[Any, bytes], tuple[int, int, Any]],
    failed: Callable[[BaseException], tuple[int, int, Any]],
    pause: Callable[[], None] | None,
    partial_bytes_max: int,
    bytes_max: int,
    into: memoryview | None,
    /,
) -> bytes | int:
    """The records, or their size if they fitted in `into`. Two of the callbacks give a record's kind, area and body."""

def answer_staged(
    rings: memoryview,
    outbox: Any,
    memory: memoryview,
    asked: list[tuple[int, int, int]],
    mark: tuple[int, float, int, int],
    pieces_of: Callable[[str], Any],
    in_python: Callable[[Any, bytes], tuple[int, int, Any]],
    failed: Callable[[BaseException], tuple[int, int, Any]],
    partial_bytes_max: int,
    bytes_max: int,
    /,
) -> float:
    """As `answer`, from a board's rings into an outbox's memory. It calls `outbox.grow` if that is too small."""

def audit(
    pieces: Any, question: bytes, bounds: Any, tile: int, cells_max: int, /
) -> tuple[int, int, tuple[int, float] | None]:
    """Returns the next tile, which is 0 after the last; the cells read; and the row and cell of any untrue bound."""

def set_timer(timer: int, nanoseconds: int, /) -> bool: ...
def stage(rings: memoryview, gateway: int, number: int, questions: Any, cost_s: float, /) -> None: ...
def staged(rings: memoryview, gateway: int, first: int, last: int, /) -> tuple[int, int, bytes]: ...
def arrive(marks: memoryview, places: int, place: int, count: int, /) -> bool:
    """Set one int64 to `count`, and say whether the first so many have all reached it. Two callers may both hear so."""

def join(answers: Sequence[_Buffer], /) -> bytes: ...
def split(answers: Sequence[_Buffer], make: Callable[..., Any], /) -> dict[int, Any]:
    """`make` is given a record's area, error, cost, size and partials. A later one for a number goes to its `add`."""

def condense(bodies: Sequence[_Buffer], /) -> bytes:
    """One question's parts, with its tallies merged into one, and likewise its rows."""

def trace(grid: object, line: bytes, /) -> tuple[int, bytes]:
    """How many of a line's samples are in the domain, and their cover."""

def unround(part: bytes, kind: int, exponent: int, /) -> bytes:
    """The SAMPLES part that a ROUNDED one stands for."""

def paint(
    grid: object, question: bytes, bodies: Sequence[_Buffer], silent: bytes, values: np.ndarray, levels: np.ndarray, /
) -> bool | None:
    """Fill in a line or a window. `levels` is 0 where a sample is missing. Returns whether any is."""

def rows(part: _Buffer, /) -> tuple[int, bytearray]:
    """A layout's total, and its int64 columns: level, z, y, x, three sizes with x first, and rank."""

def select(table: object, question: bytes, /) -> bytes:
    """Two int64 for each patch that has a cell in the region: its part, and its place in that part's layout."""

def match_points(ids: np.ndarray, positions: np.ndarray, keep: np.ndarray, bounds: bytes, edges: bytes, /) -> None:
    """Clear the bools of the points that are outside a region, given its `bounds` and `edges` as doubles."""

def evaluate(program: bytes, inputs: list[np.ndarray], out: np.ndarray, /) -> None:
    """Run a packed program. All arrays are contiguous and aligned, with as many items of 8 bytes."""

def tally_points(
    ids: np.ndarray, positions: np.ndarray, keep: np.ndarray, values: np.ndarray, sign: int, weights: Any = None, /
) -> bytes:
    """`keep` is 0 to leave a row out, 1 to count it, and 2 to count it as not finite."""

def uncover(grid: object, level: int, lo: np.ndarray, boxes: bytearray, mask: np.ndarray, /, *globe: float) -> bytes:
    """Clear the cells of a stack's mask that boxes of finer levels fill. It reorders the boxes.

    Returns two doubles for each cell that is covered in part: its place in the mask, and its open share.
    """

def fingerprint(boxes: _Buffer, /) -> int:
    """The same for any way of cutting the same cells into boxes."""

def overlap(boxes: _Buffer, /) -> tuple[int, int] | None:
    """Two boxes of one level that overlap. They must be sorted by level, and then by their lowest x."""

def stream(to: np.ndarray | memoryview, source: np.ndarray, rows: np.ndarray = ..., /) -> None:
    """Copy between contiguous arrays of one size and order, past the caches. `rows` lists the source's, as int64."""

def stream_owned(to: np.ndarray | None, source: np.ndarray, owned: np.ndarray | bytes, digests: bool, /) -> int:
    """As `stream`, for the rows that are flagged, or with no flags for all. It returns any digest of them."""

def spans(arrays: Sequence[np.ndarray], /) -> bytes:
    """The first address of each array that has any cells, and the one after its last, as int64."""

def watch_sigterm() -> None:
    """Note each SIGTERM on its way to the solver's handler, if that has one."""

def take_sigterm() -> bool: ...
def hold_sigterm() -> bool:
    """Hold back SIGTERM until `release_sigterm`. True once one has come."""

def sigterm_will_kill() -> bool:
    """Whether one is being held back for which there is no handler."""

def release_sigterm() -> None:
    """It raises whatever the solver's handler raises."""

def guard_forks(ranges: _Buffer, /) -> object:
    """While the result lives, a forked child gets copies of the memory in this table of addresses and sizes."""

def cut(
    grid: object, level: np.ndarray, lo: np.ndarray, hi: np.ndarray, box: Sequence[float], stagger: int = 0, /
) -> bytes:
    """Eight int64 for each patch that has a centre in a box: itself, its level, and first and end cells by axis."""

def resample_patches(values: np.ndarray, out: np.ndarray, tables: Any, firsts: np.ndarray, method: int, /) -> None:
    """Fills `out`, of (patches, z, y, x), from each patch's `firsts` in three tables: see commands/resampling.py."""

def sweep(
    storage: Any,
    rows: np.ndarray,
    cuts: bytes,
    ghosts: _ByAxis,
    action: int,
    value: float,
    kept: bytearray | np.ndarray = ...,
    /,
) -> tuple[float, float]:
    """Reads (0), sets (1) or adds to (2) the floats that `cut` has found. A read gives their range, or NaNs."""

def without_traps(function: Callable[..., Any], args: tuple[Any, ...], /) -> Any:
    """Calls a function while floating-point errors raise no signal. The solver's flags are left as they were."""

def checksum(array: np.ndarray, rows: bytes, ghosts: _ByAxis, seed: int, cells: bytearray = ..., /) -> int:
    """Of 64 cells, which the seed chooses from the interiors of these int64 rows. It is 0 if there are none.

    `cells`, of 512 bytes, is given their bits.
    """

def digest(array: np.ndarray, rows: bytes, /) -> int:
    """Of every cell in the rows whose flags are set, or with no flags in all. It doesn't depend on the strides."""

class Sums:
    """The base of `budget.sensor.Sensor`, which describes the attributes. Numbers begin as 0."""

    table: Any
    cast_at: float
    left_at: float
    busy_from: float
    elapsed_s: float
    most_s: float
    def __getattr__(self, name: str) -> Any: ...
    def __setattr__(self, name: str, value: Any) -> None: ...
    def begin(self) -> None: ...
    def end(self, kind: int, /) -> float:
        """Returns the rank's own time since `begin`, and begins again."""
    def add(self, kind: int, cpu_s: float, held_s: float = 0.0, /) -> float: ...
    def add_quick(self, began: float, /) -> None:
        """For a call that began then, and is timed by the wall clock alone."""
    def cast(self, now: float, /) -> tuple[float, ...]:
        """As a rank enters a ballot: the times that native/sums.h lists."""
    def count(self, *times: float) -> None:
        """After a ballot, with the greatest of each that any rank has voted."""

REST_WORDS: int
BALLOT_WORDS: int  # that `Votes` casts, before two for each gateway

class Held:
    """The base of rank/log/ledger.py's `Ledger`."""

    applied: int
    have: int
    batches: int
    pending: deque[Entry]
    applied_hash: bytes
    def take(self, entries: Iterable[Entry], /) -> bool:
        """Hold the entries that continue the chain. False if one doesn't, or its large arrays aren't here."""
    def advance(self) -> Entry:
        """Count the first pending entry as applied."""

class Trials:
    """The base of rank/commands/tentative.py's `Tentative`."""

    def _bind(self, parts: dict[str, object], /) -> None: ...
    def _run(self, commands: list[Command], is_harmless: Callable[[], bool] | None, /) -> list[float]: ...
    def usual_entries(self, after: int, last: int, /) -> list[Command] | None:
        """A shortcut for `Commands.choose`, at a boundary that has no needs. It gives None in any doubt.

        Otherwise these are the entries in that range. All may share a vote, and none runs a handler or a reaction.
        """
    def passes_by(self, command: Command, /) -> bool:
        """Whether it is a known kind of write, to a box that has none of this rank's cells. It reads no field."""
    def count(self, votes: Sequence[float], frontier: int, /) -> tuple[bool, bool]:
        """Take back what doesn't stand. All ranks hold the same entries up to `frontier`.

        Returns whether the list that all ranks share has stood whole, and whether this rank had nothing to take back.
        """
    def note_passed(self) -> None:
        """Apply the new entries that have passed their vote, up to one that has a handler or a reaction."""

ENTRY_WORDS: int

class Frontier:
    """The base of rank/boundary/ballot.py's `Ballot`."""

    frontier: int
    highest: int
    forked: bool
    words: memoryview
    carried: memoryview
    def cast(self) -> None: ...
    def count(self) -> bool:
        """Move the frontier. True if all ranks must now call `relay`."""

class Votes:
    """The base of `rank.voter.Voter`, which describes the attributes and has the methods that this calls."""

    published: int
    persistent: float
    persistent_least: float
    settled: bool
    assigned: bool
    cramped: bool
    eventful: bool
    asked: bool
    def __getattr__(self, name: str) -> Any: ...
    def __setattr__(self, name: str, value: Any) -> None: ...
    def watch(self, sensor: Sums, ballot: Frontier, views: tuple[Any, ...], /) -> None: ...
    def take_in(self) -> bool:
        """Take the entries that the agent has staged. True if this rank then holds any beyond the frontier."""
    def cast(self, value: float, step: int, habits: int, declared: bool, /) -> None:
        """Fill in the votes, for the caller to reduce in place and then `count`. It times itself."""
    def count(self, in_step: bool, /) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
    def cast_rest(self, value: float, began: float, /) -> None:
        """As `cast`, for a step with no ballot. It ends the quick call that `began` then."""
    def count_rest(self) -> float: ...
    def close_batches(self) -> None:
        """At `apply`: settle what this boundary answers, since a later ballot may come before its `publish`."""
    def take_batches(self) -> list[tuple[int, int, int]]:
        """Each gateway's number, and the first and last batch that this boundary answers."""

class Walk:
    """The base of `rank.boundary.boundary.Boundary`, which describes the attributes and has its other methods."""

    may_end_plainly: bool  # False if every step must pass through `apply` and `publish`.
    is_last: bool  # After `walk`: True if any rank has given `last`.
    plain_steps: int  # So many steps have ended within `walk`.
    def __getattr__(self, name: str) -> Any: ...
    def __setattr__(self, name: str, value: Any) -> None: ...
    def _bind(self, owners: dict[str, Any], /) -> None:
        """Give it the objects that it works on, by name. Call it again if one is replaced."""
    def reach(self, step: int, time: float | None, /) -> None:
        """Move the timeline on, and forget what the solver has shown."""
    def reach_as_usual(self, step: Any, time: Any, propose: Any, /) -> bool:
        """Begin timing an `end_step`, and `reach` its step if the call can't be wrong. If not, nothing else changes."""
    def walk(self, propose: Callable[[], Any] | None, last: bool, /) -> tuple[Any, frozenset[str]] | None:
        """Run the first commands, and reduce. Returns `end_step`'s result, or None if it takes `apply`. Collective."""
    def leave(self) -> None:
        """Call it after `walk` and any `apply`, whether or not they have raised."""
    def agree(self, value: float, step: int, /) -> float:
        """The solver's reduction, with a ballot if one is due. Collective."""
    def _reduce(self, votes: np.ndarray, riders: list[float] | None, /) -> None:
        """Replace both with their minima, in one reduction. Collective."""
    def _count_waiting(self) -> int:
        """How many words the reduction of `end_step` has for entries that all ranks hold."""

UNTIL_DROPPED: int  # as the last frame that names a buffer
SMALL_BYTES: int  # The memory of a buffer up to this size doesn't matter.

class Kept:
    """A rank's ring of frames, and the serials of those that it must leave whole. native/kept.c has the rules."""

    newest: int
    needed: tuple[int, ...]  # what must stay now
    unproved: tuple[int, ...]  # what must stay until the newest is proved
    least: tuple[int, ...]  # and from then on, if there would otherwise be a further copy
    def __init__(self, words: Any, ring: Any, generations: Any, offers: Any, /) -> None: ...
    def begin(self, serial: int, /) -> None:
        """A frame is about to be written. `finish` or `sit_out` must follow."""
    def row_for(self, serial: int, /) -> int: ...
    def finish(self, buffer: Slot, head: bytes, /, *frame: float) -> None:
        """`frame` is its serial, step, time, index, fleetingness and revision, whether it lasts, and its ordinal."""
    def sit_out(self, serial: int, /) -> None:
        """This rank has no such frame. Its earlier ones stay."""
    def offer(self) -> None:
        """A ballot has begun that will be counted only after more frames."""
    def prove(self, proved: int, offers: Any, /) -> None:
        """A ballot has found that all ranks have finished a newer frame."""

class Slot:
    """The base of `frames.pool.Buffer`, which describes the attributes."""

class Lender:
    """The base of `frames.pool.Pool`, which has the methods that this calls. `with` takes its lock, which nests."""

    any_in_place: bool  # the solver has asked for such arrays
    def __init__(self, kept: Kept, free: Any, lent: Any, kinds: Any, array: type, pins: Any, loans: Any, /) -> None: ...
    def __enter__(self) -> None: ...
    def __exit__(self, *error: object) -> None: ...
    def lend(self, shape: Any, dtype: Any, in_place: bool, /) -> np.ndarray: ...
    def give_back(self, array: np.ndarray, /) -> None: ...
    def drop(self, buffer: Slot, /) -> None: ...
    def _take(self, size: int, span: int, /) -> Any: ...
    def _renew(self, buffer: Slot, /) -> None: ...

# native/cells.c explains these. Each fills in its last array.
def blend(values: Any, corners: Any, shares: Any, out: Any, /) -> int: ...
def centre_cells(connectivity: Any, coordset: Any, out: Any, /) -> int: ...
def index_cells(
    connectivity: Any, coordset: Any, square: Any, scale: float, order: Any, sketches: Any, nodes: Any, /
) -> int: ...
def key_cells(connectivity: Any, coordset: Any, square: Any, bits: int, rows: Any, /) -> int: ...
def locate(
    index: tuple[Any, ...], xs: Any, ys: Any, is_grid: bool, first: int, pitch: int, rows: Any, /
) -> tuple[int, bytes, bytes] | None: ...
def round_values(values: Any, exponent: int, /) -> bytes: ...
def resample_cells(corners: Any, coordset: Any, values: Any, xs: Any, ys: Any, sign: int, found: Any, /) -> int: ...
def sum_edges(connectivity: Any, coordset: Any, chosen: Any, sums: Any, /) -> int: ...
def sift_centres(connectivity: Any, coordset: Any, chosen: Any, places: Any, /) -> int: ...
def take_rows(values: Any, rows: Any, out: Any, /) -> int: ...
def share_corners(
    connectivity: Any,
    coordset: Any,
    samples: Any,
    rows: Any,
    xs: Any,
    ys: Any,
    is_grid: bool,
    corners: Any,
    shares: Any,
    /,
) -> int: ...
def survey_cells(connectivity: Any, coordset: Any, chosen: Any, domain: Any, tiles: Any, /) -> int: ...
def weigh_cells(connectivity: Any, coordset: Any, chosen: Any, on_vertices: bool, weights: Any, /) -> int: ...

class Rounds:
    """The base of `agent.fast_path.FastPath`, which sets its attributes."""

    def __getattr__(self, name: str) -> Any: ...
    def __setattr__(self, name: str, value: Any) -> None: ...
    def watch(self, words: tuple[memoryview, ...], /) -> None:
        """Remember what these hold now. `hear` sends nothing once any has changed."""
    def hear(self, bell: int, /) -> None:
        """Silence a doorbell or a timer, and send the ranks' answers."""
    def has_usual_answers(self) -> bool: ...
    def send_now(self) -> bool:
        """Send usual answers, after whatever the link has posted. False if it has sent nothing."""
    def data_received(self, data: Any, /) -> None: ...

# A track is its way of folding, its rows and columns, its tiles' memory and their states.
# A window is a grid, a question and a list of parts from `sample`.
def sample(
    pieces: Any, question: bytes, sources: tuple[bytes, ...], columns: bytearray, locates: bool, /
) -> tuple[bytes, int]:
    """A window's part with no values, and how many slots it has. `columns` gets so many doubles for each source.

    If it `locates`, they are int64 instead: where each slot's cell would be in a contiguous stack of a stored field.
    """

def route(window: Any, rows: int, columns: int, min_level: int, finest: Any, /) -> bytes:
    """Each sample's slot, and its place in the tiles. `finest` is empty, or has each sample's least level."""

def route_points(samples: Any, slots: Any, columns: int, /) -> bytes:
    """The same, for these samples, counted row by row, and their slots. Both are int64."""

def fold(tracks: Any, routes: Any, are_new: bool, columns: Any, slots: int, time: float, elapsed: float, /) -> None:
    """Fold each column into its track. 256 spare doubles must follow the last."""

def route_cells(routes: bytes, cells: bytearray, /) -> bytes:
    """The routes, each with its samples' cells in place of their slots."""

def fold_stacks(
    tracks: Any, programs: Any, names: Any, stacks: Any, lines: bytes, are_new: bool, time: float, elapsed: float, /
) -> None:
    """Fold each program's values into its track. The first four are tuples, and each stack holds the field named."""

def block_places(window: Any, rows: int, columns: int, /) -> bytes:
    """Five int32 for each block: its level, its first and end rows, and its first and end columns."""

def merge_tiles(track: Any, numbers: Any, tiles: Any, /) -> None: ...
