# A probe disturbed the gateway on its serial port

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row I2 of the list of a79917ef. A probe that only reads sent a running inverter to its fail-safe.

**Cause.** Neither program locked the port, so the probe took the gateway's answers.

**Fix.** Whoever opens a port first locks it, before it changes any setting.

**Test.** `a_serial_port_that_a_gateway_has_is_refused`.

**Cost.** None.

**Not done.** A gateway closes its port after a failed request, and a probe can take it just then.
