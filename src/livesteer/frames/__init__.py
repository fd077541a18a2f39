"""The shared memory through which a node's ranks and its agent meet: frames out, staged commands in.

Neither side ever takes a lock that the other can hold. Writers publish with a counter after the data, and
readers check a generation or a hash after reading.
"""
