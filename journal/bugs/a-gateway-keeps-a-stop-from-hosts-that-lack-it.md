# A gateway keeps a stop from hosts that lack it

**Found by** a tester (a model) who wrote none of the code, reading the change that has a gateway acknowledge once. That change caused it.

**How it showed.** The poles and one gateway lost their link to the substation. Another gateway reached both, and took a stop from the substation. The first ran on at full power by rule, for as long as the link was down. Before the change it stopped after 1.8 s. A lift is held back in the same way.

**Cause.** `note_what_the_keepers_are_spreading` in `gateway/src/overrides.rs` notes that every host has a saved piece and its manifest, as soon as one host has given them. So the gateway never offers them to a host that the keepers cannot reach.

**Not fixed.** The gateway could leave out only those hosts that are known to have it.

**Test.** The story `a_gateway_keeps_a_stop_from_hosts_that_lack_it`.
