"""What agents, stations and gateways share: links that notice silence, fan-out and merge, and the feed of entries."""
