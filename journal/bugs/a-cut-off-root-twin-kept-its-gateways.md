# A pole that was cut off kept its gateways from the true root's answers

**Found by** `a_crowded_feeder_has_time_to_take_over_the_parent_or_a_child`: 34 inverters failed safe for 30 ms, 1.2 s after their pole was cut off from the other controllers.

**Cause.** The pole is also a twin of the root. It went on echoing its gateways, and changed their values from a table that grew no younger, and whose marks no twin could get.
So they refused the true root's answers, which were 600 ms younger. They asked only that pole for younger readings, until the alarm at 1.7 s left no time for a round of the tree.

**Fix.** If its host's answer came with under 800 ms of its lease, and it has to refuse another host's that is 400 ms younger, a gateway asks every host at once.
It then takes no answer of its own host that is no younger and has no news or further gateway. With the asking alone, 14 inverters still failed safe.
