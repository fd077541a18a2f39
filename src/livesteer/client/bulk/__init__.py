"""A client's gathers and uploads. `calls` is all that the rest of the client uses."""
