# A gateway keeps a stop from hosts that lack it

**Found by** a tester (a model) who wrote none of the code, reading the change that has a gateway acknowledge once. That change caused it.

**How it showed.** The poles and one gateway lost their link to the substation. Another gateway reached both, and took a stop from the substation. The first ran on at full power by rule, for as long as the link was down. Before the change it stopped after 1.8 s. A lift is held back in the same way.

**Cause.** `note_what_the_keepers_are_spreading` in `gateway/src/overrides.rs` notes that every host has a saved piece and its manifest, as soon as one host has given them. So the gateway never offers them to a host that the keepers cannot reach.

**Fix.** Hosts offer each directive to each other. One whose twin does not answer now tells the site's gateways, which offer that twin all that they have. It says so again after 0.5, 1.5, 3.5 s and so on.
A gateway also offers to the hosts that come before the giver, since they have missed their turns.

In the story, the stop now arrives in 0.8 s.

**Cost.** Nothing while every host answers. While one is dead, each directive costs its sites' gateways a few more messages. If the first host gives a stop and dies within 2 s, a later host that is cut off from every controller is still not offered it.

**Test.** The story `a_gateway_keeps_a_stop_from_hosts_that_lack_it`, `a_host_has_its_gateways_offer_to_a_twin_that_does_not_answer` and `a_gateway_offers_a_saved_override_only_to_hosts_that_may_lack_it`.
