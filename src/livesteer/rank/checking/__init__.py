"""The checking mode, LIVESTEER_CHECK=1: it tests a solver against its contracts, whatever that costs.

Nothing here is imported by an ordinary run. `steering.py` wraps the solver's calls, and `findings.py` raises on all
ranks what any has found. `objects.py` checks each published step, `loans.py` the arrays that agents read in place, and
`commands.py` what commands have written. No check changes the solver's numbers. See journal/checking-mode.md.
"""
