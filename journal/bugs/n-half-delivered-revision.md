# A revision that is half delivered when every keeper dies sends part of a feeder to fail-safe

**How it showed.** All five keepers lost power amid saves. Two poles had the last revision, and the rest of their feeder did not. Four seconds later the
inverters of three gateways failed safe, and stayed so until a leader was back, 12 s later. That breaks P18: with every keeper down, control goes on.

**Found by** the outside check (`keepers`, seed 502, in one run of two).

**Cause.** Only the leader hands out slices. A gateway stays with an older plan that covers more gateways for 4.3 s (`ROLLOUT`), since a deploy must be
in force within 5 s even if some gateways are dead. After that it takes the new plan, which only part of the feeder runs, as if the feeder were cut in two.

**Open.** No fix has been tried: it was found too late. Controllers could pass signed slices on to neighbours that are behind. Or a gateway could stay with
the older plan for as long as there is no leader, though a saved change would then wait for one.

**Cost.** None so far.

**Test.** `known_issue_control_goes_on_when_every_keeper_dies_with_a_revision_half_delivered` in the simulator is expected to fail. It fails for each of the
six sites that were tried.
