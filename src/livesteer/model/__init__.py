"""What every role agrees on: objects, regions, views, commands and errors. Nothing here does I/O."""
