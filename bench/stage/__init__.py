"""A stage: Saltmarsh and Livesteer on separate machines, under a list of loads, from one command on each machine.

`machine` starts what one machine holds, `reports` carries its figures to the client, and `phases` is the client's work.
"""
