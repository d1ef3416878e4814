# A running inverter was presumed to be at its fail-safe, and a limit was shown at a device that has none

**Found by** testers (models) who wrote none of the code. Row C6 of the list of d9c0dde5.

**How it showed.** A gateway was cut off under `lease 10 min`, and a deploy then shortened the lease. `watch` and `why` presumed 0 of an inverter at 10 kW. A device that lost its last claim was shown likewise.
An IEEE 2030.5 client said that it had no import limit, and `watch` showed one in force.

**Cause.** The tools went by the lease of the program in force. The server stored a client's modes and never read them, and one response counted for every output of a control.

**Fix.** No value is presumed until the lease of each program that was replaced would have ended, counted from its replacement. An output that a client's capability or settings leave out is unsupported.

**Test.** `it_lacks_each_control_that_its_capability_or_its_settings_leave_out`, and the stories `a_shortened_lease_has_a_running_inverter_presumed_at_its_failsafe` and `limit_that_its_device_says_it_lacks_is_shown_in_force`.

**Cost.** For one old lease after such a deploy, no silent gateway's value is shown, even if it had the new plan.
