"""What the ranks decide and do between two steps."""
