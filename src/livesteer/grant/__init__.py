"""The budget, as pure logic: what the ranks earn and owe (`grant`), and whose queries a gateway sends next (`queue`).

`pacing` says when it sends them. docs/budget.md explains all three, and `constants` holds every number.
"""
