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

**Open.** A holder's word may have 64 KiB, so a move of over a thousand `kept` states from one gateway waits for a `release`. And a device whose
gateway is revoked before it is moved begins from the rows of any earlier move. What is left to try is to hand rows over in several words, and to forget a
device's rows when a deploy takes it from a revoked gateway. `known_issue_a_holder_hands_over_thousands_of_kept_states` and
`known_issue_a_device_whose_gateway_was_revoked_begins_from_its_starts` are expected to fail.

**Test.** `a_kept_state_outlasts_a_move_to_another_gateway` in the simulator,
`a_kept_state_is_handed_over…` and `a_kept_state_is_missing_until…` in the gateway, and `kept_states_go_from_the_holder_to_the_next_gateway`
in the keeper. The first cases now pass.
