"""Seeded faults on real processes under load, and a check of the promises from what clients sent and got."""
