"""What gathers return, and `open_gather`, which reads one from a Zarr store."""

from livesteer.client.bulk.gathered import Gathered
from livesteer.client.bulk.transfer import Chunk
from livesteer.client.bulk.zarr_store import open_gather

__all__ = ["Chunk", "Gathered", "open_gather"]
