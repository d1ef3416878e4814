# A `kept` state starts afresh when its device moves to another gateway

**How it showed.** A tripped latch held an output at 0. A deploy gave its bus another gateway, and the output went to full with no
warning.

**Found by** a tester.

**Cause.** A state lives only at its gateway, and nothing hands it over.

**Fix.** None yet. The deploy now warns of it, naming the state and the device.

**Open.** No hand-over has been built. What is left to try: the old gateway keeps the rows on its disk and signs them into its
word that it has let go; the ledger keeps them; the new gateway's permit carries them; and the state is missing there until that
permit comes. The rows must not be applied twice after an old disk, and must fit a datagram. If the old gateway is dead, as when
it is replaced, the row is lost whatever is done, unless each jump is saved at the keepers.

**Test.** `a_move_that_loses_a_kept_state_is_warned_of` passes.
`known_issue_a_kept_state_outlasts_a_move_to_another_gateway` is expected to fail. The first case, which accepts a
warning, passes; a second, which asks for the count, does not.
