"""Three ways for commands to reach the ranks, measured side by side. Run `python -m experiments.relay`."""
