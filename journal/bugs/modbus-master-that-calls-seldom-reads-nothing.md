# A Modbus master that called seldom always read NaN

**How it showed.** A master connected for each poll, every 90 s, and never got a value from a healthy grid. This is row H9 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Polling stops a minute after the last master has gone. The next was answered at once, from values that were stale by then.

**Fix.** A Modbus read waits for its points' first poll, until 3 s after polling began again.

**Cost.** That read is slower. DNP3 and IEC 104 still answer at once, since they report each value as it turns valid.

**Test.** `a_modbus_read_waits_for_the_poll_that_its_connection_has_begun`.
