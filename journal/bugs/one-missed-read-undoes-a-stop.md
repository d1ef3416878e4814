# One missed read let a gateway with an old disk undo a stop

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O11 of the list of a79917ef. The gateway had read its inverter at 0. One read then failed, and it wrote the fail-safe of 5 kW.

**Cause.** A fail-safe that must not raise waited only for the first poll, and a failed read counted as a limit that is not lower.

**Fix.** It waits for a read whenever the device has ever shown its limit.

**Test.** `a_gateway_with_no_permit_raises_no_limit_for_want_of_one_read`.

**Cost.** A device that stops answering reads gets that fail-safe only with the permit.
