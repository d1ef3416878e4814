# An idle gateway that is given a bus of another area waited up to 15 s for its hosts

**How it showed.** The bus, and the feeder that it joined, were in fail-safe for 13 to 14 s with no fault.

**Found by** a tester.

**Cause.** An idle gateway asks the keepers for its hosts for 3 s in every 20, and only holders are summoned.

**Fix.** The keepers keep an idle gateway's request for the whole 20 s, and the leader answers it as soon as a plan has the gateway. A gateway asks again after each permit, which has made its last request void.

**Cost.** The leader goes through those requests after each entry of its log.

**Test.** `an_idle_gateway_that_is_given_a_bus_of_another_area_finds_its_hosts_in_time`, and the one after it.

**What the fix broke.** The keepers also kept the last search of a gateway that had just found its work, and answered it at the next revision. If that revoked the gateway's pole, the gateway
heard so before a standby had taken over, and failed safe for a moment. `a_pole_that_is_revoked_does_not_fight_its_standby` showed it in 19 runs of 24, and now in none of 30. A search stands only while
its gateway is in no slice: `the_last_search_of_a_gateway_that_has_found_its_work_is_not_answered_later`.

**After a restart of the keepers.** A tester found that the gateway still waited for 9 s if they had restarted since its search, which they keep only in memory. Now each depot repeats the search
every 1.5 s while the gateway checks in with the same assignment, and a gateway searches again when it sees a controller restart. That also makes good a lost permit. It costs each keeper
a datagram in 1.5 s from each depot that has idle gateways. The test is `it_does_so_when_the_keepers_have_restarted_since_its_last_search`.
