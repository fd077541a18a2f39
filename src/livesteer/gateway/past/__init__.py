"""Records and alarms: the gateway's part."""
