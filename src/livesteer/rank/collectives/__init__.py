"""How ranks talk to each other, over the simulation's own communicator."""
