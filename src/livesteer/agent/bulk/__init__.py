"""An agent's part in gathers and large arrays. `port.BulkPort` is all that the agent itself uses."""
