# A SCADA stop takes effect after its off was confirmed

**How it showed.** The stop reached only a keeper that was cut off, and was answered "unknown". An off was confirmed at 7 s. The cut healed at 30 s, the inverter stopped, and later offs were refused.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The outstation confirms an off with nothing saved, though its own stop is in doubt. The keeper holds the stop past its deadline.

**Fix.** A lift can now name its sender's stops by their requests, and the keepers save those as lifted though they have never seen them. The outstation
remembers each stop whose outcome was unknown, and confirms an off only when that is saved.

That alone failed the story. A lift goes only to nodes that have the stop, so at the heal the inverter still stopped for a moment. So a stop that has a deadline, and has
not left its keeper's board by then, is now dropped there. One that any other node has taken stays, since it may be in force. A stop from a terminal has no deadline.

**Weighed and left.** Saving the stop and then lifting it needs no change to the keepers, but stops the grid for a moment on an off. A lift of any id that is not in
force would let one operator end another's unsaved stop.

**Cost.** Such an off is a line of the history. A stop that did spread behind a cut can still reach other gateways for a moment when the cut heals.

**Test.** `a_stop_that_has_not_left_a_lone_keepers_board_by_its_deadline_is_never_saved`, `a_lift_ends_a_stop_that_has_yet_to_reach_the_leader_and_only_its_senders`, `an_off_is_confirmed_only_once_a_stop_of_unknown_outcome_can_no_longer_take_effect`, and the story `stop_takes_effect_after_its_off_was_confirmed`, in `testbed/checks/bugs`. Another tester found the same with no cut, just after an election: `off_is_confirmed_before_a_new_leader_finds_the_stop`.
