"""The gateway: it turns clients' requests into questions for the tree and entries in the log."""

from livesteer.gateway.caller import Caller
from livesteer.gateway.gateway import Gateway

__all__ = ["Caller", "Gateway"]
