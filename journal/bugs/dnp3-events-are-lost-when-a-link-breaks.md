# DNP3 events were lost when a link broke with no close

**How it showed.** A master's link was down for 20 s, and an alarm row came and went meanwhile. The master connected again and got neither event, 6
times of 6. This is row H6 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A connection owned its master's events and handed them back when it ended. A broken one takes 35 s to end, so the new one began with none.

**Fix.** The events belong to the master, and all its connections share them. Nothing is handed over, so the order in which connections begin and end
does not matter.

**Cost.** Two masters with one IP address and one DNP3 address are now one master: an event that either confirms is gone for both.

**Test.** `a_master_that_is_back_before_its_broken_connection_has_ended_gets_the_events_of_that`.
