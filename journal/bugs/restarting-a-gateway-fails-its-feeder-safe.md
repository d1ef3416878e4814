# Restarting one gateway failed its whole feeder safe

A tester (a model) who wrote none of the code found it: row F3 of the list of a79917ef.

**How it showed.** A gateway whose meter measures once a second was stopped, and started 0.5 s later. In 22 of 32 restarts every other gateway of the feeder lost every lease, for up to 0.6 s. If it stayed down, nothing lapsed.

**Cause.** Its first reading was from before its new sessions, so it could not be dated, and its notes had no frame. Each such note put off calling it and giving it up. Meanwhile the frame of its last start ran out, and a host that awaits any child answers none.

**Fix.** A host that holds a frame of an earlier start ignores a gateway's notes that have no frame. So a restart costs the others what a death does. Nothing is given up that the host could have used.

**Test.** `a_gateway_with_a_slow_meter_restarts_at_no_cost_to_its_feeder`. It fails with the [reserve](../reserve-in-the-lease.md) alone.

**Not cured.** In that test every meter is slow, and the output does not change with the count of buses. With one that did, 1 of 20 restarts still cost some inverter a moment's fail-safe.
The count fell and rose again, and the likely cause is that the return had to wait for a younger reading from every meter.

**Cost.** No bytes. The restarted gateway has no answer until it has a frame or has been given up, which is at most one measurement later.
