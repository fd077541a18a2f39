"""The web console. It is the files in `static/`, which a gateway serves as they are."""
