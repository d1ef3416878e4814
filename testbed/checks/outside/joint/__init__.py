"""Several programs, long leases, IEEE 2030.5, MQTT, SCADA and the historian on one grid, for `together`."""
