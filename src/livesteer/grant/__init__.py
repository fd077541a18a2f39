"""The budget, as pure logic: what the ranks earn and owe (`grant`), and whose queries a gateway sends next (`queue`).

`pacing` and `window` say when it sends them. docs/budget.md explains them, and the shares and prices in `constants`.
"""
