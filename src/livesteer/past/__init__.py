"""The recorded past: how a gateway keeps it on disk, copies it from others, and reads it back."""
