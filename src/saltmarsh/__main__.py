"""`python -m saltmarsh`."""

from saltmarsh.cli import main

main()
