# Letting a later build add a field

A fleet is upgraded in waves, so neighbouring builds must work together. Notes and frames already had a block that earlier builds skip. But a datagram's other messages have no lengths, so one added field would have made all that followed it unreadable.

1. **A length before each message** costs every packet a byte, for ever. A calm one has about 65.
2. **A kind of message that is only skipped,** `Message::Later`. A later build puts its added fields in one, just before the message that they belong to. That costs nothing now, and two bytes then. This was chosen.

**Test.** Building a second binary would add minutes to the suite. So in the simulator a node that restarts can come back as a stand-in for the next build, which adds three bytes to each message.
`a_cluster_is_upgraded_in_waves_with_no_failsafe_but_at_the_gateway_that_restarts` upgrades all 18 controllers and one gateway, with a deploy half way.

**Not covered.** The stand-in reads none of what it adds. Slices, assignments and the keepers' streams have no such place, so a field added to those still needs a new protocol.
