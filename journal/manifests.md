# One manifest for each site

This replaces the rows on lifts, permits and hosts' disks in [overrides.md](overrides.md), and the waits of rows for slices in [schedules.md](schedules.md).
[The manual](../docs/overrides.md#lifting) says what operators see.

## The problem

Slices, overrides, lifts and schedules leave one ordered log by four protocols, and a gateway had to work their order out again. Each overtaking that a tester found got a wait of one kind of
change for another. There were nine such waits, and three wrong values were still open: a deleted tag overtook a lower schedule, an old disk brought back a lifted `--at-least`, and restarted hosts with no leader kept
one from a gateway. A review by a model that wrote none of the code labelled 34 of 689 bug reports as "no order between channels", all from the last round. Its exhaustive model of those waits, each taken to work perfectly, still failed.

## The rule

A site has one sealed manifest. It names the slice, the bundle and the pieces of overrides that were in force at one entry of the log, and says which saves it covers. A gateway loosens an output only under a manifest of which
it has every part. An override ends only when a manifest covers its save and leaves it out. `gateway/src/holdings.rs` is that logic, with no clock, links or disk.

| question | chosen | the other ways, and why not |
| --- | --- | --- |
| How does the manifest of a new slice travel? | Inside the sealed slice and the sealed assignment, under a signature of its own that shares their certificate. | Apart from it, as overrides do. Spares, the shelf and the disks carry only slices, so a change that had begun could be left unable to raise anything once the keepers died. |
| And one for a lift, an override or a schedule? | As a directive does: offered until the peer has it, both ways. It takes the place of the lift in that protocol, and adds no kind of message. | A protocol of its own, with versions. It would have repeated the retries, turns and sessions. |
| Does a fact then cost a second delivery? | No. A manifest that differs only in its slice keeps its number and its id, so every peer already has it. | A number for each entry of the log. Each fact would have been offered to every gateway by four hosts. |
| What does a newer manifest that lacks a part hold up? | Nothing. The gateway goes on under the last whole one. Only a *slice* that is ahead of that may not raise. | To bar every raise while any part is lacking. A slice waits up to 2.5 s to begin, so two facts a second would bar them for ever. |
| Do early rows tighten at once? | No. They wait for their manifest, which is smaller and comes first. | At once, they would raise the fail-safes that schedules bound. |
| Where is a piece's save? | In its seal, as an era, a term and an index at which it was in force. Its id leaves that out, so any keeper's copy will do. | An unsealed note at each node. A stolen gateway could then bring back any lifted override. An index with no term: an old disk may end in entries that were never committed, and would cover a later save with the same index. |
| An unsaved stop? | It has no position, nor has an override that was adopted or stored by an earlier release. Manifests list the last 64 lifts of those. If an older one comes back, the keepers list it again. | A second copy of the stop once it is saved, which would double the busiest moment that a grid has. A list with no end, which every assignment would carry. |
| A lift that restored keepers have lost? | A node keeps any manifest whose coverage the newer ones lack, up to four. It still ends that override, and goes up to the keepers' boards, who adopt the lift. | Only the newest. The model shows the override coming back. |
| What names a piece? | A hash that leaves out its generation. | Its id. After a revocation every piece is sealed afresh, which can take minutes, and no gateway could have raised meanwhile. |
| What does a permit say? | A number and a digest of the gateway's pieces. | The site's manifest. Keepers could then give no permit until they had compiled the plan. |
| Which gateways need a piece? | Two bytes for each. A gateway that shares its tag fetches a piece in vain. | Eight bytes, or a hash tree: 220 to 580 bytes in each assignment of a site of 70 gateways. |

A value is a part too. A lifted upper bound therefore holds until the outputs under it have left older plans and rows (`lifts.rs`). That is what remains of a lift's wait, and it needs no leader.
The wait for other gateways' rows stays, since no manifest of one site can speak for those.

A host answers a returning gateway at once if the leader has replied to a question that the host asked within the last second. Only hosts do so: if depots did too, the two seconds would add up. Nothing is vouched for unasked, which would cost
every calm link a packet each second.

After a lapse a `hold` output now waits for a leader however long that takes. It used to go on after 15 s, and so could close a switch that had been tagged meanwhile.

## What it costs

- A slice and an assignment are about 90 bytes longer, and each has a second signature to check.
- An `--at-least` waits for its manifest, and so for any slice or rows that were saved before it.
- While the keepers have lost part of their log, they have no plan and so make no manifest. A lift is then saved with a warning, and is obeyed after the next deploy, rollback or restore.
- A gateway that comes back with a stop from before 64 later lifts by name spreads it, for the few seconds until the keepers list it again.
  To a node, that looks just like a new stop from a keeper that reaches no leader, which must hold. Only a list with no end could tell them apart. Two other ways were weighed and not built.
  A leader could seal the position that the stop is about to have, but a later term would then cover a stop that was never committed, and end it. Or the gateway could keep the stop to itself until it
  has a newer manifest, which may show that it has been covered. That would not help a pole that was off, and would keep a real stop from restored keepers.
  So each gateway now keeps on its own disk the last 4,096 lifts that have left that list, for as long as the key that listed them counts. It obeys none of those stops. That costs no byte on any link.
  Controllers still pass the stop on, since the keepers must list it again for the gateway that brought it. That one, and any that is new or has lost its disk or the sealer's key since, is stopped for those seconds.

## What is left

- A gateway with an empty or old disk, or one that has only just been given the device, has no last write to go by. Once its wait for rows is over, it writes the early plan's fail-safe.
  It sees the same whether the missing rows are an envelope of 0 or concern another device, and whether or not the device still has another start's lease, which promise 2 says must end.
- Slices, bundles and pieces still travel by three protocols. One transfer for all large parts was not built.
- In the model the keepers and hosts are abstract. Only the gateway's logic is the product's own. It has about 39,000 states, for every history of two events.
- Of 320 new seeds from 79.9, 117.9, 118.9 and 137.9 million, nine were late or left a bystander in fail-safe, and one ran out of time. Four more [were traced later](bugs/six-seeds-of-the-fourth-round.md).

## What went wrong

- **Lifts were not in the coverage,** since only saves seemed to need covering. Keepers restored from just before a lift then covered all that the lift's manifest did, so that was dropped, and the override came back. The model found it in its first run.
- **A gateway took any manifest that named its revision.** A deploy gives every site the same revision, so another site's would have lifted its overrides. The model missed this, because it gave the other site a revision of its own.
  An old test that damages each byte of an assignment led to it. The model now has both sites at one revision.
- **An early plan's fail-safe was written,** though its values were held back. So a deleted tag still overtook a lower schedule, at 1.5 kW for 10 s. The model gives an output no fail-safe.
  An output now keeps the fail-safe of its last write until the plan's manifest is whole. Under `take max` an early plan changes nothing.
  A restart forgot that, and wrote 1.5 kW again. The disk already listed the fail-safes that its assignment would not tell the next start of, so this one joins that list, in the same save as the early assignment.
  To save an assignment only once it is whole would have been simpler, but a tag that had come early would then be lifted by a restart.
- **An early plan's `hold` command waited only if it was higher, and its states not at all.** A deleted tag could so send `open` to 0 ahead of the rows that kept it at 1. Any change of those now waits, if it could depend on a schedule.
  To hold up all of them would have been simpler, but a latch that reads only a voltage would then not trip while a day of envelopes was on its way.
- **An early plan's answers were taken the moment that its rows came,** though they rested on the rows before. They now need readings from after that. The model gives a value no age.
- **A lifted override never ended** at a gateway that had been off, if the newest manifest no longer covered its save. Its host had an older one that did, and so dropped the piece without telling the keepers.
  The gateway refused that one for its age. It now keeps it, as its host does.
- **A keeper looped until memory ran out.** It could not yet be sure of its log, fell back on the saves that it had noted for a plan, found those out of date, and issued them again. Seed 117900021 showed it.
  Other changes have since redrawn that seed, and three kinds of restart on the keepers' bench, in 280 draws, did not meet it. A unit test sets the state up instead. Noted saves now go out only once.
- Restored keepers gave out an override before their plan. Their board ended it by a manifest and, having no plan of theirs, did not tell them. So it stayed listed.
- An override with both bounds was confirmed while only the upper was in force (seed 79900158).
- A host that was behind took every turn at a gateway, with rows that no manifest would name (seed 117900063).
- The upgrade listed no earlier lift by name, so a gateway that was started late spread a lifted stop.
- An output that was returning to service kept an older plan's lease past the next plan's deadline. That is older than manifests, whose larger slices only redrew the test that shows it.
- A first design staged every part until all had come. A tag would then have waited behind a day of envelopes.

## Tests that were deleted or changed

These tested a mechanism that has gone. Each is named with what now asks as much.

| deleted | in its place |
| --- | --- |
| `no_lower_bound_arrives_before_an_upper_one_that_it_must_yield_to`, `a_lower_bound_from_one_gateway_goes_to_no_other_until_a_keeper_has_sent_it_too` | Pieces may now arrive in any order. `a_piece_that_comes_early_lowers_at_once_and_raises_only_under_a_whole_manifest`, and the model. |
| `a_slice_waits_until_its_peer_has_the_stop_or_has_long_been_answering_without_it` | `a_plan_that_comes_ahead_of_earlier_rows_lowers_at_once_and_raises_only_when_they_have_come`, the model, and the simulator's `a_bus_that_joins_an_override…`, which is unchanged. |
| `a_lift_wins_over_a_piece_that_an_old_disk_brings_back`, `a_piece_that_comes_back_long_after_its_lift_is_ended_by_any_node_that_had_that` | `an_override_ends_only_by_a_sealed_manifest_of_its_gateway_that_covers_its_save_and_leaves_it_out` |
| `every_lift_arrives_however_many_come_together`, `neither_a_piece_nor_a_lift_is_taken_without_a_seal` | The same, of manifests. |
| `a_lift_that_came_before_its_restored_piece_is_shown_to_the_keeper` | `restored_keepers_are_told_of_a_lift_that_they_have_lost_until_they_have_it` |
| `a_piece_that_comes_back_after_its_lift_is_answered_with_the_lift` | `a_stop_that_comes_back_after_any_number_of_later_lifts_is_ended_again` |
| `a_void_lift_is_sealed_afresh_only_if_it_was_saved` | `a_lift_is_in_the_manifests_that_follow_a_revocation` |
| `a_lift_whose_key_is_retired_is_asked_for_until…`, `a_thiefs_lift_ends_nothing_and_goes_nowhere…` | `a_lift_outlasts_its_key_and_then_answers_restored_keepers`, `a_thiefs_manifest_ends_nothing_once_its_key_is_retired` |
| `only_a_sealed_lift_that_names_it_ends_it…` | `only_a_sealed_manifest_that_covers_it_and_leaves_it_out_ends_it…` |
| `a_disks_at_least_that_the_permit_does_not_list…`, `known_issue_an_old_disks_override_with_both_bounds…` | `an_old_disks_lower_bound_raises_nothing_once_a_permit_has_left_it_out`, for one bound and for both. An override that the keepers have lost now keeps its lower bound throughout: `restored_keepers_neither_lift…`. |
| `a_lift_waits_for_the_leaders_word_and_for_the_plan_that_it_names_however_long` | A lift needs no leader now. `a_lift_waits_for_the_plan_that_was_saved_before_it_however_long_and_for_no_leader` |
| `a_listed_override_that_never_comes_is_asked_about_again` | `an_override_that_a_permit_found_in_force_is_not_awaited_after_its_lift` |
| `an_output_that_has_lapsed_is_not_lowered_either_while_an_override_is_owed` | `…while_it_lacks_an_override`, in which the leader's reply names the manifest. |
| `a_piece_that_is_only_sealed_afresh_has_no_bounds_worked_out_again` | Nothing. It looked at a flag that has gone, and bounds are now worked out only if the list of terms differs. |

These have changed:

- The gateway's rig now saves an override, and gives its manifest. `at_least_yields_to_at_most…` numbers its overrides in the order in which they are saved, and `the_lift_of_a_stop_does_not_overtake_that_of_an_at_least` gives only the later manifest.
- `a_thiefs_override_ends_after_its_revocation…` shows the thief's piece standing while there is no leader. It used to stand until the genuine one was sealed afresh, which is no longer awaited.
- The keepers' bench compares two plans of one revision without their manifests, and requires that each slice has one. `binds` and `tell_of` read the manifests, and require that the permit agrees.
- `a_lift_outlasts_the_rotation_of_every_key…` waits for a manifest of the next generation on the gateway's disk, where it waited for such a lift. It asserts all that it did.
- Two tests built old disks from today's types, and now leave the manifest out. The gateway's older models set the manifest's revision to the highest.
