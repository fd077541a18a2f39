"""Starting a run's processes: one role on a real machine, or a whole cluster on this one."""

from livesteer.launch.folder import LaunchError
from livesteer.launch.local import LocalCluster
from livesteer.launch.placement import Pins

__all__ = ["LaunchError", "LocalCluster", "Pins"]
