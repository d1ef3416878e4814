# The SCADA stop waited behind another command

**How it showed.** With no leader, a master set a fact and then gave the stop. The inverters stopped 10 s later, when the fact's time had run out. It
waited behind a deploy in the same way. This is row O7 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Each connection had one queue and one thread for its commands. A point's lock was also held while the keepers were asked, so a stop could
wait for a lift.

**Fix.** In all three protocols a stop has a queue and a thread of its own. A Modbus reply still waits its turn, so replies stay in order. A lift must
not overtake an earlier stop, so it passes through the stops' queue before it joins the other. It must not end a later one either, so it names the ids
that it has read, and is refused if a stop began before it had read them.

The keepers had a like wait, found by reading: a leader that lacked some history would not take a stop until another keeper had vouched that its id
was new. It now goes on after 2.5 s, as for a revocation. That has no test of its own.

**Cost.** One more thread for each connection. An off knows its stop by the reason, which has the point's name, so a stop that outlasts the renaming
of its point needs `poletop lift`.

**Test.** `a_stop_overtakes_a_command_that_waits_on_its_connection` and `an_off_spares_the_stop_of_an_operator_who_has_the_same_profile`.
