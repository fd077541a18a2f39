"""Abacus: an MPI simulation whose every answer and outcome follows from its step and the commands applied so far."""
