# A cut that one host had lifted was made again by another

An over-voltage ended, and an inverter was released. It was then cut again on the voltage from before, and released again. The outside check saw that in 48 of 3,882 releases, in a run with flickering relays.
Four cases were traced in the equipment's log. Each was between two hosts of one site. The second cut came within 45 ms, and stood for 20 to 396.

**Cause.** Hosts' answers are compared by one sum of news. A host that lacks the voltage's news ties or wins if it has heard any other first. The second cut differed a little from the first, since the inverter's power had moved,
and so the rule against returns let it by. A cut could be eased in the same way, and a stop by the rules ended, which is the unsafe direction.

**Fix.** One rule in `gateway/src/trail.rs` now covers hosts and [plans](../activation.md#a-value-that-nearly-came-back): an output undoes no change on readings that may be older than those that made it.

- To *undo* is to cross back over the middle of the change, by any amount. A change within the calm band is noise, and is guarded only against an exact return.
- The route of the answer in force may undo a change at once, since its next answer differs only by newer readings. So may the same host, if it has had news from its own gateways.
- A refused answer is not held, so that a twin's can still replace the last. It is kept aside, and taken at the last moment if it would save the lease. An exact return never is.

## The options

These are simulated, on 80 controllers with seed 911, one run each. A *blip* is a change of over 1% that another host mostly undid within 50 ms, and that was made again within 150 ms. A few may be true.
Runs diverge, so differences of a few percent in bytes mean little.

| blips; a gateway's B/s | `busy` | `field-churn` | `two-teams` |
| --- | --- | --- | --- |
| before | 298; 642 | 110; 1,712 | 1; 968 |
| refuse a value within half the change of the old one, as between plans | 37; 560 | 8; 1,770 | 0; 1,000 |
| refuse any value beyond the middle | 0; 578 | 0; 1,825 | 0; 1,106 |
| the same, but the route in force may undo | 3; 576 | 0; 1,785 | 0; 1,074 |
| that, but allow a step of over twice the change | 27; 568 | 35; 1,756 | 0; 1,017 |
| that, but ask for younger readings after a refused move too, and not only after news | 13; 680 | 0; 1,799 | 0; 1,081 |
| **that, and a host may undo for its own news** | 3; 576 | 0; 1,785 | 0; 1,068 |

Each of the last three rows varies the fourth. **A wrong guess** was that a host's route seldom changes. Under a grid-wide total it changes with nearly every answer, since the parent's twins take turns.
With the fourth row, 3,721 true reversals under `two-teams` waited a median of 540 ms for the whole grid's readings. That is the reason for the last row, whose waits were not counted again.

## What it costs

| before; after | `busy` | `field-churn` | `two-teams` | `field-faults` | `harsh-field` |
| --- | --- | --- | --- | --- | --- |
| p99, ms | 95; 95 | 594; 525 | 1; 1 | 58; 57 | 442; 576 |
| inverter-seconds in fail-safe | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0.4; 0.2 |
| the busiest board, kB/s | 175; 121 | 271; 287 | 198; 211 | 164; 168 | 292; 296 |

A true reversal by a new route waits for the old route, or for younger readings. In `busy`, counting its start, that was 3.0% of writes, with a median of 80 ms, where exact returns alone had been 1.1% and 13 ms.

## What the first form got wrong

- A refused answer waited for the end of the lease, though a plan's deadline can come first. That cost one fail-safe in `hubs_come_and_go_with_a_deploy_and_cause_no_failsafe`.
- A twin that was behind took back a third of a change, which is allowed. That step was then guarded, and its correction waited 380 ms, so `the_slowest_failovers_take_under_a_second` took 1.07 s. Such a step is now unguarded.
- The crowded parent got 178 frames a second, and 185 after that last repair, where 174 are allowed. With eight other seeds it then failed six times, and [before this rule](../slack-in-deep-trees.md) four. The cause was not traced.

All figures here are from before those two repairs. On real processes, the outside check's cellular day had no second cut, where it had had 11 in 13,191 releases, and `returns` had none.
With saturated cores and deploys it had 6 in 3,665, where it had had 25 in 1,915.

## What is left

- **Open.** Those six came with a new plan, at the end of a lease or probably at the plan's deadline. If no younger answer has come by then, the output takes the one that it has, in either direction. Another host's can do the same if it prolongs the lease.
  A true return looks the same to the gateway, and the only other choice is the fail-safe, which a deploy may not cause. The test is `known_issue_a_lifted_cut_is_not_made_again_by_a_new_plan_as_its_lease_ends`.
- Another route may still undo up to half of a change, or a change of under 1%, or give a value that goes on in the same direction.
- If a site's own news comes in the same answer as older readings from above, those can undo a change that came from above. Only a route for each lane would tell them apart, and that is a new field.

**Tests.** In `gateway/tests/rules/leases.rs`, `a_cut_that_one_host_has_lifted_is_not_made_again_by_another_on_older_readings` and those after it.
