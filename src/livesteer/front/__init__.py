"""A gateway's one public port: native links, HTTP, WebSocket and the console, behind researchers' tokens."""
