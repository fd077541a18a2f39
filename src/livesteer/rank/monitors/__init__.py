"""A rank's persistent work for records, alarms and tracks."""
