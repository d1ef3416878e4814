# The stop was confirmed for the wrong inverter, or by a keeper that did not know them all

**Found by** testers (models) who wrote none of the code. Row C3 of the list of d9c0dde5.

**How it showed.** A stop overtook a change that replaced an inverter, and the gateway's word for the old one confirmed the new. A keeper that had missed a deploy said that 1 of 1 devices had confirmed, of two.

**Cause.** A gateway said how many outputs it had seen, and the keeper compared that number with its own grid model, without asking whether the model was current.

**Fix.** The gateway gives a digest of the names of the outputs that it speaks for. The keeper lists the devices only after it has caught up with a leader. If it cannot, or if changes have been lost, the count says `not_current` and confirms nothing.

**Test.** The stories `a_stop_that_overtakes_a_deploy_is_confirmed_for_the_wrong_inverter` and `a_lagging_keeper_leaves_a_running_inverter_out_of_a_stops_count`.

**Cost.** Four more bytes for each gateway in a count. With no leader, `poletop overrides stop` exits with 4.
