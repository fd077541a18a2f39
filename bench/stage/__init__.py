"""A stage: Saltmarsh and Livesteer on separate machines, under a list of loads, from one command on each machine.

`script` is what all machines are told alike. `machine` starts what one machine holds, and `reports` carries its figures
to the client, whose work is in `client`. `pack.sh` makes a folder that machines with no package registry can run from.
"""
