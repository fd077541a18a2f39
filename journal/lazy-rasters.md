# Lazy rasters

## The problem

Saving a gather of 164 MB, from Saltmarsh with 20,001 patches, took 28 s and 8.7 GB. Its finest level has 226 million cells, or 1.8 GB. That was painted whole, and copied several times to be written and checked.
