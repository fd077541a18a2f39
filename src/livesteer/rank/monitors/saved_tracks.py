"""What a checkpoint keeps of the tracks. A resume takes either every rank's share or none, and then says why.

Ranks that have met anyway, at the run's end or for a checkpoint that is taken `together`, put all shares in rank 0's.
Otherwise each leaves its own in a file (tracks/shares.py), so that a client's track never makes one wait for another.
"""

from __future__ import annotations

import logging
import os
from collections.abc import Iterable
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.exchange import exchange, is_so_anywhere
from livesteer.rank.monitors.track import Track
from livesteer.tracks import shares
from livesteer.tracks.shares import Shelf
from livesteer.tracks.snapshot import Account
from livesteer.wire import codec

_NO_SHARES = "the checkpoint is not rank 0's, or is from the middle of a replay"
_NO_FILE = (
    "the checkpoint's share from rank {rank} is not in the run's folder. Either the solver doesn't call checkpoint() "
    "on all ranks, or that file is lost, or was dropped for newer ones. With together=True a checkpoint needs no files"
)
_decode_share = codec.decoder(dict[int, tuple[Account, memoryview]]).decode  # by the track's index
_decode_accounts = codec.decoder(dict[int, Account]).decode
logger = logging.getLogger(__name__)


class Saved(Struct):
    if_lost: dict[int, Account] = {}  # what each track says of itself, should a share be lacking
    shares: list[memoryview] = []
    place: bytes = b""  # the folder of the files, if they hold the shares
    files: int = 0

    def collect(self, comm: Communicator, tracks: Iterable[Track]) -> None:
        """Collective. It drops tiles."""
        for track in tracks:
            track.send_home(comm, np.flatnonzero(track.tiles.states))
            self.shares += exchange(comm, {0: share_of([track])})


def deal_out(
    comm: Communicator, shelf: Shelf | None, data: bytes, found: list[memoryview] | None, tracks: dict[int, Track]
) -> None:
    """Fill the tracks from the shares that were `found`, or else from rank 0's `data`. Collective.

    Those may lack a track that has had no step yet.
    """
    own = codec.decoder(Saved).decode(data) if data and comm.rank == 0 else Saved()
    saved: Saved = codec.decoder(Saved).decode(comm.broadcast(codec.encode(replace(own, shares=[])), 0))
    lack = _NO_SHARES
    if found is None:
        files, is_read = read_files(comm, shelf, saved.place, range(saved.files))
        found = own.shares + files if is_read.all() else []
        lack = lack if is_read.all() else _NO_FILE.format(rank=is_read.argmin())
    accounts: dict[int, Account] = {}
    for share in found:
        for index, (account, part) in _decode_share(share).items():
            accounts[index] = accounts.get(index, account).beside(account)
            if index in tracks:
                tracks[index].tiles.merge(part)
    if not (accounts := _of_all_ranks(comm, accounts)) and saved.if_lost:
        accounts = {index: replace(it, problem=f"{it.problem}, since {lack}") for index, it in saved.if_lost.items()}
        for it in accounts.values():
            it.lost = it.lost and it.lost._replace(attempt=shelf.attempt if shelf else 0)
        if comm.rank == 0:
            logger.warning("the ranks lack the tracks up to the checkpoint, since %s", lack)
    for index, track in tracks.items():
        track.account = accounts.get(index, track.account)
        track.send_home(comm, np.flatnonzero(track.tiles.states))


def share_of(tracks: Iterable[Track]) -> bytes:
    return codec.encode({it.order.index: (it.account, b"".join(it.tiles.part())) for it in tracks})


def read_files(
    comm: Communicator, shelf: Shelf | None, folder: bytes, numbers: range
) -> tuple[list[memoryview], np.ndarray]:
    """Returns the files that this rank has read, and whether some rank has read each. Collective.

    Each is read by one of the ranks that can see it. A branch or a restored run has copies in its own folder.
    """
    if not numbers:
        return [], np.ones(0, bool)
    place = Path(os.fsdecode(folder))
    paths = shares.files_in(sorted({place, shelf.home / place.name if shelf else place}))
    bids = np.array([(comm.rank - it) % comm.size if it in paths else np.inf for it in numbers], float)
    comm.minimum(best := bids.copy())
    won = (bids == best) & (bids < np.inf)
    read = [shares.read(paths[it]) if is_own else None for it, is_own in zip(numbers, won, strict=True)]
    return [it for it in read if it], np.array(is_so_anywhere(comm, [bool(it) for it in read]))


def _of_all_ranks(comm: Communicator, own: dict[int, Account]) -> dict[int, Account]:
    accounts: dict[int, Account] = {}
    for theirs in exchange(comm, {0: codec.encode(own)} if own else {}):
        for index, account in _decode_accounts(theirs).items():
            accounts[index] = accounts.get(index, account).beside(account)
    return dict(_decode_accounts(comm.broadcast(codec.encode(accounts), 0)))
