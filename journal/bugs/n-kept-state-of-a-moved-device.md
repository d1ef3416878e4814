# A `kept` state started afresh when its device moved

**How it showed.** A tripped latch held an output at 0. A deploy gave its bus another gateway, and the output went to full, with no warning.

**Found by** a tester.

**Cause.** States lived only at the gateway, and nothing handed them over.

**Fix.** The holder's signed word that it has [let go](e02-moved-device-has-two-writers.md) has the rows of the device's `kept` states. The keepers
log them, and the permit that gives the device to its new gateway has them. In between the state is missing at both gateways, so what depends on it
fails safe. If the device is released or its holder revoked, the rows are lost with that gateway.

**Cost.** A `kept` state is missing after a start with an empty disk, until the permit comes. So is a new one at a gateway that
only read before, if that started less than two minutes ago. The
ledger keeps each moved device's rows until it moves again, so a new gateway that later loses its disk begins from those, and not from the starts.

**Since.** Four more ways to lose a row, or to get an old one, were found by a review and a tester.

- Controllers dropped a word of over 64 KiB, so a large move waited for a `release`. A word may now be as long as any message, which is twice the longest assignment. The sender's ration bounds its cost.
- A device whose gateway was revoked before it was moved began from the rows of an earlier move. A deploy that takes a device from a revoked gateway now forgets them.
- A move that was rolled back before the holder's word lost its rows, since the state that returned began afresh.
- The row of a state that a program had dropped was handed over in any later move.

The last two had one cause: an assignment does not say why it lacks a state. The gateway now asks for a permit whenever a `kept` state is dropped, and keeps the row in doubt until
then. A state that returns meanwhile is missing. If the permit still names the device, the program has dropped the state, and an empty row takes the place of the old one, here and in
any later hand-over. Rows that come for a device that has already been moved on are kept in doubt too. This costs one permit for each gateway at such a deploy. No format changed.

A move to a gateway that was down could not be rolled back without a `release`, which lost the rows, though the keepers had the true ones. The log now says when a permit first names a
device whose rows have been handed over, and until then nobody becomes its holder. That adds a kind of entry to the log, and a field to the ledger. Those of earlier builds are still read, but an
earlier build cannot read these.

**Test.** `a_kept_state_outlasts_a_move_to_another_gateway` in the simulator,
`a_kept_state_is_handed_over…` and `a_kept_state_is_missing_until…` in the gateway, and `kept_states_go_from_the_holder_to_the_next_gateway`
in the keeper. The later fixes have `kept_states_move_however_long_their_rows_are`, `a_holder_hands_over_thousands_of_kept_states`,
and three more tests in the gateway's `rules/moves.rs`. The first cases now pass.
