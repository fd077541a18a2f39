"""What a restore or a take-over takes from the run that it replaces, beyond the backup, and what it would lose.

It takes all that is sure to be of the backup's own history. It refuses to lose anything else, or to go on where it
can't tell, until the operator accepts that. journal/restores-lose-nothing-unasked.md gives the reasons.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from pathlib import Path

from livesteer.log import home, marks
from livesteer.log.carrying import Carried, carry_log, end_of_file
from livesteer.log.dropped import commands_dropped, epoch_of, marked_heads
from livesteer.log.restoring import kept_path, restore_number, seed_path
from livesteer.log.settings import source_of, was_open
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import FILE_NAME, Cluster, load_cluster
from livesteer.model.errors import UsageError
from livesteer.past.backups import carry_past, has_damaged_past, has_end_of
from livesteer.rank.log.takeover import attempt_in, started_file

Place = tuple[Path, Cluster]
_CURES = (
    "To keep it, end the simulation and the gateways, back up again where their disks are, and start from that. "
    "If it is gone, or you mean to go back, add --accept-loss"
)


def places_of_run(backup: Path, folder: Path, old: Cluster | None) -> list[Place]:
    """The folders of the log's home, of the backup and of this restore. It may have gone on in each."""
    places = [(folder, old)] if old else []
    if (source := source_of(backup)) and not (old and (old.run_id != source[1].run_id or folder.samefile(source[0]))):
        places.insert(0, source)
    return with_later_places(places)


def with_later_places(places: list[Place]) -> list[Place]:
    """Puts the folders in which the run has since gone on before these, the newest first."""
    places, unfollowed = list(places), list(places)
    while unfollowed:
        place = unfollowed.pop(0)
        later = (home.is_copy(*place) or home.restored_into(*place)) and home.folder_of_home(*place)
        if later and not any(later.samefile(it) for it, _ in places):
            places.insert(0, (later, load_cluster(later)))
            unfollowed.append(places[0])
    return places


def _age(cluster: Cluster) -> tuple[int, int]:
    """A run of `livesteer run` has no generation."""
    return cluster.layout.generation, restore_number(cluster)


def _began_from(backup: Path, position: int, folder: Path, cluster: Cluster) -> bool:
    if not (seed := seed_path(folder, cluster)).exists():
        return False
    with reading(seed) as theirs, reading(backup) as ours:
        return record_in(theirs, position) == record_in(ours, position)


class Remains:
    """Of the run in each of `places`. `fence` stops this folder's gateways from acking."""

    def __init__(self, backup: Path, places: list[Place], fence: Callable[[], None] | None) -> None:
        self.kept = range(0)  # the commands that are taken along
        self.is_sure = False  # The end of an old log is known.
        self.attempt = max([attempt_in(started_file(folder, it.run_id)) for folder, it in places], default=0)
        self._backup, self._places, self._fence = backup, places, fence
        self._losses: list[str] = []

    async def carry(self, copy: Path) -> None:
        """Adds them to this copy of the backup. What one place adds, the next must continue, or it is a loss."""
        if has_damaged_past(copy):
            self._losses.append(f"Some records or tracks in {self._backup} are damaged.")
        if self._fence:
            self._fence()
        start, is_open = end_of_file(copy), was_open(copy)
        is_own_end_known = []  # for each place that has the backup's own log
        for folder, old in self._places:
            carried = await carry_log(folder, old, copy)
            self.kept, self.is_sure = range(start.head + 1, carried.end.head + 1), self.is_sure or carried.is_sure
            if is_own := epoch_of(old) == start.control.epochs[-1]:
                is_own_end_known.append(carried.is_sure)
            self._carry_past(folder, old, copy, carried, is_open and is_own)
            if (later := home.restored_into(folder, old)) and not self._is_read(later, old):
                self._losses.append(
                    f"The run has gone on in {later}, which can't be read from here. Whatever it has acked there is "
                    f"lost. If that was a rehearsal, run `livesteer adopt` in {folder} first."
                )
        # Where that log is out of reach, an earlier restore that had all of this backup has answered for its end.
        if is_open and not any(is_own_end_known or (_began_from(copy, start.position, *it) for it in self._places)):
            self._losses.append(
                f"The run's gateways may have gone on after {self._backup} was taken, and their log can't be read from "
                "here. So what they have acked or recorded since can't all be named."
            )

    def _is_read(self, later: Path, old: Cluster) -> bool:
        """This machine may have an older folder of its own at that path."""
        newer = [folder for folder, it in self._places if _age(it) > _age(old)]
        return later in [it.resolve() for it in newer]

    def _carry_past(self, folder: Path, old: Cluster, copy: Path, carried: Carried, is_open: bool) -> None:
        if carried.has_parted and not carried.lacks:
            return  # A rehearsal in which nothing ran has no records of its own.
        found, control = marks.read_marks(marks.marks_in(folder, old)).values(), carried.end.control
        roots = {it.data_root for it in found if it.data_root.resolve() != (folder / "runs").resolve()}
        has_own_files = any((folder / "runs" / old.run_id).glob("gateway*"))
        if not carried.is_sure and (has_own_files or not carried.theirs) and not home.holds_end(folder, old):
            roots = set()  # They are the original's, whose log was not read.
        homes = [it / old.run_id for it in (*roots, folder / "runs")]
        is_same_log = control.epochs[-1] == epoch_of(old)
        has_every_command = is_same_log and carried.is_sure and all(it.head <= carried.end.head for it in found)
        # A run that has closed, and has not been resumed, still logs its refusals of commands.
        attempt = attempt_in(started_file(folder, old.run_id))
        lacks_only_refusals = has_every_command and control.sealed and attempt == control.attempt
        if not carried.lacks or (lacks_only_refusals and not carried.theirs):
            unread = carry_past(old, homes, copy, control.attempt)
            has_gone_on = is_open or control.attempt > max(carried.before.control.attempt, control.last_old_attempt)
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
            f"The run went on in {folder}, beyond {self._backup}. Its later records and tracks stay behind."
            if carried.theirs
            else f"The run went on in {folder}, beyond {self._backup}, and its log can't be read from here. Any later "
            "skips are lost, and so may later records and tracks be."
        )

    def has_every_command(self, head: int) -> bool:
        """Whether a log that has so many is sure to have all that were acked."""
        return self.is_sure and all(it <= head for place in self._places for it in marked_heads(*place))

    def refuse_losses(self, seed: Path, new: Cluster) -> None:
        if losses := self.losses(seed, new):
            seed.unlink()
            raise UsageError("\n".join(["this would lose data, so the run is left as it was.", *losses, _CURES]))

    def report(self, seed: Path, new: Cluster) -> list[str]:
        """What to tell the operator, once cluster.json is written."""
        assert new.restore
        lines = self.losses(seed, new, is_done=True)
        if kept := self.kept:
            lines.insert(
                0, f"Commands {kept[0]} to {kept[-1]} were acked after {self._backup} was taken. They are kept."
            )
        if not self.is_sure:
            lines.append(
                f"The log ends with command {new.restore.head}. Any that were acked later are dropped, since "
                f"{seed.parent} doesn't have the marks of every gateway."
            )
        return lines

    def losses(self, seed: Path, new: Cluster, is_done: bool = False) -> list[str]:
        """Once cluster.json is written, the earlier logs' marks show all that they will ever ack."""
        dropped = [it for place in self._places for it in self._dropped_commands(*place, seed, new, is_done)]
        return [*dict.fromkeys([*dropped, *self._losses])]

    def _dropped_commands(self, folder: Path, old: Cluster, seed: Path, new: Cluster, is_done: bool) -> Iterator[str]:
        for other, indices in commands_dropped(seed, new, folder, old):
            when = "" if other is old else f" {'after' if other.restore else 'before'} an earlier restore"
            if not marked_heads(folder, other):
                cure = f" {seed_path(folder, other)} is a backup that has them."
            elif other is not old or (is_done and seed.parent == folder):
                cure = (
                    f" If that log's disks are sound, end any roles, move {kept_path(folder, other)} back to "
                    f"{FILE_NAME}, back up again, and start from that."
                )
            else:
                cure = ""
            yield f"{self._backup} lacks commands {indices[0]} to {indices[-1]}, which were acked{when}.{cure}"
