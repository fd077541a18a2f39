"""How a rank keeps the objects of a step in frames, for its agent to answer from."""
