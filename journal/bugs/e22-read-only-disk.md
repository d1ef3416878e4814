# E22: a gateway whose disk was read-only exited at every start

**How it showed.** Its socket was in the data folder, and could not be made. Its inverter, which did not use the socket, stayed at
full power.

**Found by** a review.

**Cause.** Any error in starting the drivers ended the process.

**Fix.** A socket that cannot be opened is logged, sets `poletop_config_refused`, and is tried again each second. The other
equipment is served.

**Cost.** None.

**Test.** `a_socket_that_cannot_be_made_keeps_no_other_equipment_from_its_failsafe`. The first case now passes.
