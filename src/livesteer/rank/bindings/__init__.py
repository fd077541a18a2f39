"""Where the values of a field are, in the solver's memory or on a device, and how they are written."""
