"""A run whose processes can't use Unix sockets, as if each had a machine of its own."""
