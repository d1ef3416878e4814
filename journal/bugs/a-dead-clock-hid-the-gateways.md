# A clock that equipment once gave hid the gateway's own

**Found by** a model that read the code, and shown by a tester (a model) who wrote none of it.

**How it showed.** A client of the socket sent a reading named `clock`, and was replaced by one that did not. A program that read `clock` then stayed in fail-safe until the gateway restarted.

**Cause.** An input of the equipment stood in for the clock until it was withdrawn, and only the simulated plant ever withdraws one. Real equipment just falls silent.

**Fix.** It stands in only while it has a reading.

**Cost.** If such equipment dies, rules go by the gateway's clock, if that is trusted, where they used to fail safe.

**Tests.** The story `a_clock_that_equipment_once_gave_hides_the_gateways`, and `a_clock_of_the_equipments_stands_in_for_the_gateways_only_while_it_has_a_reading`.
