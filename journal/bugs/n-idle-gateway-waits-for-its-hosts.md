# An idle gateway that is given a bus of another area waits up to 15 s for its hosts

**How it showed.** The bus, and the feeder that it joined, were in fail-safe for 13 to 14 s with no fault.

**Found by** a tester.

**Cause.** An idle gateway asks the keepers for its hosts for 3 s in every 20, and only holders are summoned.

**Open.** Nothing has been tried. The leader could summon the gateways that a deploy gives duties to.

**Test.** `known_issue_an_idle_gateway_that_is_given_a_bus_of_another_area_finds_its_hosts_in_time` is expected to fail.
