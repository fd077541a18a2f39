# Bug 139: A gather to Zarr held the whole field in memory

State: fixed

Found by a model, testing the clients. With one patch for each rank, a field of 488 MB took over 500 MB in both the
client and the agent.

A chunk is never less than a patch. The agent copied it whole to strip its ghosts, and the client received it whole.

Streams promise whole patches, so chunks stay as they are, and the bytes are the same. The agent now makes a large
patch's bytes 4 MiB at a time, and the client writes them to the store as they come. If a derived field raises in
mid-patch, the agent pads the chunk, since an error can only follow the bytes.

Two tests in `tests/bulk/test_large_patches.py` failed before and pass now, as does the case that showed it. A `stream`
still holds one whole patch for each connection.
