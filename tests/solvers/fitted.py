"""A mesh with one of the slow views. A second argument gives it two levels, and says whether they are nested."""

import sys

from still import mesh, run

levels = {"levels": 2, "nested": sys.argv[2] == "True"} if sys.argv[2:] else {}
mesh("water", (0, 0, 8, 8), (8, 8), {"h": "m"}, **levels).view("fit", f"slow_views:{sys.argv[1]}")
run()
