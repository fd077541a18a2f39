"""A seeded simulator that runs the real roles, in one thread and in virtual time. See `python -m tests.simulator`."""
