# W12: a latch that was reset came back tripped

**How it showed.** A tripped `kept` latch moved to another gateway, and was reset there. A deploy then dropped it, the gateway restarted with no work, and a later deploy declared it again. It came back tripped.
A tester found the same with no deploy at all: the new gateway had only to lose its disk.

**Cause.** The keepers kept a moved device's rows until it moved again, and put them in every permit. Only the gateway's disk said that they had been taken, by naming the device.
[An earlier fix](n-idle-gateway-writes-under-an-old-plan.md) made a gateway with no work forget its devices, for the sake of their fail-safes, and so it forgot this too. The case of the empty disk had been
[noted as a cost](n-kept-state-of-a-moved-device.md), but it is the same wrong answer.

## Options

1. **Keep the device on the disk.** That undoes the earlier fix, and does nothing for an empty disk.
2. **Go by the number of the hand-over alone.** A device that is removed, and later added to a gateway which has had permits meanwhile, would lose its rows.
3. **Have the keepers forget the rows once a permit has carried them.** A lost packet, or a crash before the disk has them, would then release a tripped latch.
4. **Have the keepers forget them when the gateway says that its disk has them.** This was chosen.

The word, `RowsTaken`, is signed, since controllers carry it and could otherwise make the keepers drop a row. It names its permit and its devices, so a late copy cannot end a later hand-over. The gateway keeps no record of
having given it: any permit that still has rows draws it again.

We also tried a second guard at the gateway, which counted a state that the program had dropped as taken. Its test failed, since the next assignment erases that mark before the permit comes. It was taken out.

**Cost.** A move of `kept` states takes one more permit and two more log entries. A gateway that loses its disk in the moment between syncing the rows and being heard takes them again.
A moved state whose gateway loses its disk begins from its starts, as every other does, where it used to begin from the row of its move.

**Tests.** `kept_states_are_handed_over_until_the_next_gateway_has_said_that_it_has_them` in the keeper. In the gateway's `rules/moves.rs`, `a_start_with_an_empty_disk_is_handed_a_row_again_only_if_no_disk_has_ever_had_it`
and `a_state_that_was_dropped_does_not_come_back_from_an_old_move_after_a_start_with_no_work`. All three fail if the word is neither given nor logged.
