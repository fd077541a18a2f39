"""The helpers that tests/races/test_spreading.py shares with other tests."""

from __future__ import annotations


def places(users):
    peers = [(peer, user.run.session.gateways.link) for user in users for peer in user.run.session.gateways.peers]
    return [peer.place.address for peer, link in peers if link and peer.link is link]


def keep_asking(world, users, seconds):
    for _ in range(round(seconds / 0.25)):
        for user in users:
            user.ask("probe")
        world.run(0.25)
