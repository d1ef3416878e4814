# A Modbus master that scanned less than once a minute got only invalid values

**How it showed.** It stayed connected, asked every 90 s, and got NaN each time.

**Found by** a tester.

**Cause.** A master was noted only at each request, and polling stopped a minute after that.

**Fix.** Polling goes on for as long as any master is connected.

**Cost.** None.

**Test.** `polling_goes_on_for_as_long_as_a_master_is_connected_and_for_a_minute_after`. The first case says OK.
