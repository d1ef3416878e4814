# A lift overtakes a tag that was saved before it

**How it showed.** Under a stop, a tag was saved, and then the stop was lifted. The tagged inverter was written full power: for 0.5 s with one pole dead, and for 1.7 s with another gateway dead. With nothing dead the tag won.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A lift has no order against plans. The gateway writes the old plan's unbounded value at once, while the fact waits for its rollout. A lift could name the revision that it follows, and an output keep its bound until it has reached that.

**Fix.** A lift is passed on with the saved revisions of its receiver's slices. A gateway keeps the bound until the outputs concerned have left every older plan, and it has any piece that it is owed. The keepers' latest revision would not do, since a site that a change does not touch never gets that. The revisions have no seal, so the wait ends after 30 s.

**Tests.** `a_lift_does_not_overtake_a_tag_that_was_saved_before_it_and_waits_for_it_nowhere_else`, `an_area_that_was_cut_off_from_a_tag_and_a_lift_takes_them_in_order`, and the story `a_lift_overtakes_the_tag_that_was_saved_before_it`, in `testbed/checks/bugs`.

**Cost.** A lift that follows a change waits for its rollout. Each lift is about 12 bytes longer for each of its receiver's sites.

**A tester of this fix** (a model) showed that a lift still overtook a schedule, or an override that the hosts lacked too. It now also waits for [the hosts to catch up](an-area-that-returned-ran-by-what-it-had.md), and for an answer on any new rows, which costs a round trip to the leader. A gateway that resumed from a pause wrote the old plan's fail-safe, and now leaves that write to the new plan. The stories are `a_lift_overtakes_the_schedule_that_was_saved_before_it` and `a_paused_gateway_lifts_to_the_failsafe_from_before_a_tag`.
