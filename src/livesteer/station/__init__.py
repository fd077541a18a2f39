"""The station: one for each cell of nodes. It fans questions out, merges what comes back, and keeps nothing on disk."""

from livesteer.station.station import Station

__all__ = ["Station"]
