"""The agent: one for each node. It reads its ranks' frames and stages their commands, and keeps nothing on disk."""

from livesteer.agent.agent import Agent

__all__ = ["Agent"]
