"""What `init --resume --from` takes from the run that it replaces, beyond the backup, and what it would lose.

It takes all that is sure to be of the backup's own history. `init` refuses to lose anything else, or to go on where it
can't tell, until the operator accepts that. journal/restores-lose-nothing-unasked.md gives the reasons.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from pathlib import Path

from livesteer.log import marks
from livesteer.log.carrying import Carried, carry_log
from livesteer.log.dropped import commands_dropped, epoch_of
from livesteer.log.restoring import kept_path, seed_path
from livesteer.log.settings import source_of, was_open
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import FILE_NAME, Cluster
from livesteer.past.backups import carry_past, has_damaged_past, has_end_of
from livesteer.rank.log.takeover import attempt_in, started_file

Place = tuple[Path, Cluster]


def places_of_run(backup: Path, folder: Path, old: Cluster | None) -> list[Place]:
    """This folder and the backup's, as far as they hold the run. That in which it has run last comes first."""
    places = [(folder, old)] if old else []
    if (source := source_of(backup)) and not (old and (old.run_id != source[1].run_id or folder.samefile(source[0]))):
        places.append(source)
    return sorted(places, key=lambda it: (not marks.read_marks(marks.marks_in(*it)), -it[1].layout.generation))


def _began_from(backup: Path, position: int, folder: Path, cluster: Cluster) -> bool:
    if not (seed := seed_path(folder, cluster)).exists():
        return False
    with reading(seed) as theirs, reading(backup) as ours:
        return record_in(theirs, position) == record_in(ours, position)


class Remains:
    """Of the run in the first of `places`, if there are any. `fence` stops its gateways from acking."""

    def __init__(self, backup: Path, places: list[Place], fence: Callable[[], None] | None) -> None:
        self.kept = range(0)  # the commands that are taken along
        self.is_sure = False  # The old log's end is known.
        self.attempt = max([attempt_in(started_file(folder, it.run_id)) for folder, it in places], default=0)
        self._backup, self._places, self._fence = backup, places, fence
        self._former = places[0] if places else None
        self._was_open = was_open(backup)
        self._losses: list[str] = []

    async def carry(self, copy: Path) -> None:
        """Adds them to this copy of the backup."""
        if has_damaged_past(copy):
            self._losses.append(f"Some records or tracks in {self._backup} are damaged.")
        if self._fence:
            self._fence()
        carried = await carry_log(*self._former, copy) if self._former else None
        if carried and self._former and epoch_of(self._former[1]) not in carried.before.control.epochs:
            # An earlier restore that had all of this backup has answered for the end of its log.
            self._was_open &= not _began_from(self._backup, carried.before.position, *self._former)
        self.is_sure = bool(carried and carried.is_sure)
        if self._was_open and not self.is_sure:
            self._losses.append(
                f"The run's gateways may have gone on after {self._backup} was taken, and their log can't be read from "
                "here. So what they have acked or recorded since can't all be named."
            )
        if carried and self._former:
            self.kept = range(carried.before.head + 1, carried.end.head + 1)
            self._carry_past(*self._former, copy, carried)

    def _carry_past(self, folder: Path, old: Cluster, copy: Path, carried: Carried) -> None:
        found, control = marks.read_marks(marks.marks_in(folder, old)).values(), carried.end.control
        roots = {it.data_root for it in found if it.data_root.resolve() != (folder / "runs").resolve()}
        homes = [it / old.run_id for it in (*roots, folder / "runs")]
        is_same_log = control.epochs[-1] == epoch_of(old)
        has_every_command = is_same_log and carried.is_sure and all(it.head <= carried.end.head for it in found)
        # A run that has closed, and has not been resumed, still logs its refusals of commands.
        lacks_only_refusals = has_every_command and control.sealed and self.attempt == control.attempt
        if not carried.lacks or (lacks_only_refusals and not carried.theirs):
            unread = carry_past(old, homes, copy, control.attempt)
            has_gone_on = self._was_open or control.attempt > max(
                carried.before.control.attempt, control.last_old_attempt
            )
            if unread and has_gone_on and carried.is_sure and not has_end_of(control.attempt, copy):
                self._losses.append(
                    f"Any records and tracks that {self._backup} lacks are on {unread}, whose files are damaged or "
                    "can't be read from here. There are none if the simulation had ended before that backup succeeded."
                )
            return
        skips = sorted(carried.theirs.control.skipped - control.skipped) if carried.theirs else []
        if skips:
            self._losses.append(f"{self._backup} lacks the later skips of commands {str(skips)[1:-1]}.")
        # With no further command, nothing can have changed the attempts that the copy knows of.
        if has_every_command and not (carried.theirs or control.skipping):
            carry_past(old, homes, copy, control.attempt)
        self._losses.append(
            f"The run went on after {self._backup} was taken. Its later records and tracks stay behind."
            if carried.theirs
            else f"The run went on after {self._backup} was taken, and its log can't be read from here. Any later "
            "skips are lost, and so may later records and tracks be."
        )

    def losses(self, seed: Path, new: Cluster, is_done: bool = False) -> list[str]:
        """Once cluster.json is written, the earlier logs' marks show all that they will ever ack."""
        dropped = [it for place in self._places for it in self._dropped_commands(*place, seed, new, is_done)]
        return [*dict.fromkeys(dropped), *self._losses]

    def _dropped_commands(self, folder: Path, old: Cluster, seed: Path, new: Cluster, is_done: bool) -> Iterator[str]:
        for other, indices in commands_dropped(seed, new, folder, old):
            when = "" if other is old else f" {'after' if other.restore else 'before'} an earlier restore"
            if not marks.read_marks(marks.marks_in(folder, other)):
                cure = f" {seed_path(folder, other)} is a backup that has them."
            elif other is not old or (is_done and seed.parent == folder):
                cure = (
                    f" If that log's disks are sound, end any roles, move {kept_path(folder, other)} back to "
                    f"{FILE_NAME}, back up again, and start from that."
                )
            else:
                cure = ""
            yield f"{self._backup} lacks commands {indices[0]} to {indices[-1]}, which were acked{when}.{cure}"
