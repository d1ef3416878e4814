# An idle gateway that is given a bus of another area waited up to 15 s for its hosts

**How it showed.** The bus, and the feeder that it joined, were in fail-safe for 13 to 14 s with no fault.

**Found by** a tester.

**Cause.** An idle gateway asks the keepers for its hosts for 3 s in every 20, and only holders are summoned.

**Fix.** The keepers keep an idle gateway's request for the whole 20 s, and the leader answers it as soon as a plan has the gateway. A gateway asks again after each permit, which has made its last request void.

**Cost.** The leader goes through those requests after each entry of its log. The permit is sent once through each depot. If all are lost, or all the depots
or keepers have restarted since the request, the gateway still waits for its next one.

**Test.** `an_idle_gateway_that_is_given_a_bus_of_another_area_finds_its_hosts_in_time`, and the one after it.
