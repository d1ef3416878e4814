# With gateways over 400 ms there and back, a dead pole causes fail-safes

**How it showed.** Six gateways were 225 ms from their controllers, a little beyond harsh, with no loss. Each death of a pole cost 2 to 5
device-seconds in fail-safe, where it had cost next to none. At 200 ms it costs none.

**Found by** a tester.

**Cause.** The fix for storms ([C8](c08-storms.md)) brought it in. By reading, a round trip of over 400 ms counts as a queue, so such nodes
are always strained and slow to ask a standby. That is not the whole cause.

**Open.** Counting only round trips beyond the link's own timeout was tried, and made it worse: 24 inverter-seconds in simulation, against
13. The fix for storms is kept, since they stopped control for good. What is left to try is the longer timeout between a site and its
gateways, and the rule that passes over slow hosts.

**Test.** `known_issue_a_dead_pole_costs_no_failsafe_where_links_to_gateways_are_long` is expected to fail.
