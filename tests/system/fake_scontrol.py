"""A stand-in for scontrol. A node's name is no address: the address of `node-N` is the Nth word of $ADDRESSES."""

import os
import sys

from livesteer.launch.hosts import expand_hosts

if sys.argv[-1] == "config":
    print("KillWait = 30 sec", os.environ.get("CONFIG", ""), sep="\n")
elif sys.argv[-2] == "hostnames":
    print(*expand_hosts(sys.argv[-1]), sep="\n")
else:
    for name in expand_hosts(sys.argv[-1]):
        address = os.environ["ADDRESSES"].split()[int(name.removeprefix("node-")) - 1]
        print(f"NodeName={name} CoresPerSocket=1 Gres=(null) NodeAddr={address} NodeHostName=host State=ALLOCATED")
