"""The budget: the ranks measure what steering takes from them and set a rate of work, which gateways spend.

docs/concepts/budget.md explains it.
"""
