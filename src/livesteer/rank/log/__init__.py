"""A rank's copy of the log's entries, and how an attempt opens and ends the log."""
