# Fail-safes that were left out at a stop or a removal, and one that was out of order at a move

**How it showed.** In three ways.

1. A gateway crashed, restarted, and was stopped by SIGTERM within 2 s. An inverter with no timer kept its computed setpoint for good.
2. A device was removed from the grid while it was out of reach for 2 s, with the same result.
3. A device was moved, and a fact was saved within a second. Its new gateway, which had been running all along, wrote a fail-safe with the version 0.

**Found by** a tester, and the third by the outside check.

**Cause.** A stop ended only the leases of that start. A holder's driver gave up after three attempts, which can take under a second. And a permit that was newer than the
assignment was taken for a sign of a restart.

**Fix.** A stop ends the silence, and gives each output that has not been written yet its unnumbered fail-safe. A holder tries a Modbus device for the whole 5 s. A device that a
gateway gains once it is under way is not written until the assignment is as new as the permit.

**Cost.** A Modbus device that its old gateway cannot reach moves up to 5 s later. One that is out of reach for longer than that is still left to its own timer, since a holder that went on
trying could never let go.

**Test.** `a_gateway_that_is_stopped_in_its_silence…` and `a_running_gateway_writes_nothing_unnumbered…` in the gateway, and
`a_device_that_is_let_go_gets_its_failsafe_though_the_first_attempts_fail` in the drivers.
