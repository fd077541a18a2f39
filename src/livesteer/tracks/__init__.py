"""Tracks: a statistic over time for each sample of a window. This is what all roles know of them.

Each rank folds its own samples into `tiles` at every step (rank/monitors/tracks.py). To read a track, a gateway has all
ranks leave a `snapshot` on their nodes at one boundary, and then has the agents send it up, band by band
(gateway/tracks.py).
"""
