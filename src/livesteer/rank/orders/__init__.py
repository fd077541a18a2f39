"""A rank's standing work for records, alarms and tracks."""
