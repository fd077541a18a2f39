"""How a rank applies commands, and the schedules, plans and pauses that they leave in force."""
