# Sorting the tests before the edge is replaced

The next edge has [twins](twins-model.md) in place of standbys that sleep. Gateways will run their own rules, trees will be flat, and a plan will be
delivered before it is activated. Many tests will then fail, and whoever is holding a failing test is the worst judge of whether it still matters. So they are sorted now, before any of that is built.

The sorting is **model-labelled**, and a second model has [checked part of it](#the-second-reading). It comes of reading the body and helpers of each test in `testbed/sim/tests/sim` and
`testbed/search/tests`. Nothing was run, so what it says that a new edge will do to a test is a forecast. A script checked that each name here exists. A test that is added later is P until it is sorted.

## The rule

| | a test is this if | under the new edge |
| --- | --- | --- |
| **P** | It demands a promise, or behaviour that the documents give to users. So is any test in doubt. | It stands, with its limits, faults, seeds and draws. |
| **M** | All that it asserts, beyond the judge that every run has, is how today's edge works. | It goes with its mechanism, once any promise that hides in it has a new test. |
| **C** | It demands something that the design makes wrong, or allows something that the design forbids. | It is replaced by one as strict, which someone else checks. |

In [failover.md](../crates/edge/protocol/README.md), "Invariants" and "When it is live" count as promises. "The rules" and "When an edge sends" count as mechanisms.
A name counts for nothing: `packets_that_are_held_back_on_both_hops_wake_standbys_but_end_no_lease` never looks at a standby, and is P.

A known issue is sorted by what it would demand if it passed. If the new edge cures it, it becomes a plain test with the same limits. First see that its fault still hits something.

## The counts

| file | P | M | C |
| --- | --- | --- | --- |
| `crowded.rs` | 1 | 1 | 0 |
| `false_alarms.rs` | 5 | 1 | 0 |
| `field.rs` | 17 | 0 | 7 |
| `half_delivered.rs` | 6 | 0 | 14 |
| `splits.rs` | 15 | 1 | 0 |
| the simulator's other files | 183 | 0 | 0 |
| `seeds.rs` | 53 | 0 | 0 |
| all 304 | 280 | 3 | 21 |

So few are M because these tests ask what the devices saw. The mechanisms are tested in the edge's own crates, which are [sorted last](#the-edges-own-tests).
The greater danger is a P test that goes on passing because its fault no longer hits anything. [Those are flagged](#p-tests-that-lean-on-todays-edge).

## M: tests of mechanisms

| file and test | mechanism | the promise that hides in it |
| --- | --- | --- |
| `crowded.rs`: `a_crowded_parent_gets_fewer_frames_unless_the_links_are_slow` | The pace of a parent with forty children: under 4.7 frames a second from each, and at least 5 on slow links. | The busiest board of this grid gets no more than `explain` says, on both kinds of link. |
| `false_alarms.rs`: `a_root_that_comes_back_after_a_long_absence_soon_has_its_children_back` | Stuck sites, and standbys that go back to sleep within 2 s. | Control returns when one host of a root does. Keep the scenario and its eight seeds, and demand computed values before second 9. The other hosts return then, and promise 1 waits for them. |
| `splits.rs`: `hosts_that_can_do_no_better_do_not_take_turns` | Waking, which it counts in the log. With no such line it would pass and test nothing. | A split into three to seven parts, for 40 s, keeps every promise and stays under the traffic ceiling. No output flaps between hosts. Keep its three seeds. |

All others in these files are P.

## C: tests whose meaning changes

### `optional` readings, in `field.rs`

Today a gateway that may only be slow sends its neighbours to fail-safe. In the design its reading is missing once it is too old, and the rules go on.
Each replacement keeps its scenario and draws, and uses the **new judge**: a value may lack a gateway only where the record shows that none of its frames reached a host in time, and no fail-safe is excused on that account.

As worded, that judge would excuse an edge that never sent a frame, or sent only to a dead host. To be as strict as today, it must also find the cause in the record: a fault of that gateway, or packets that its links lost or delayed.
"In time" is as [language.md](../docs/language.md) has it: a reading may count as missing no sooner than 1 s after it was taken, and must by 2 s. A new edge may not choose its own figure.

| test | today it demands | its replacement must demand |
| --- | --- | --- |
| `no_value_is_computed_without_a_living_gateway_on_harsh_links` | No wrong computed value in 40 still minutes. It ignores fail-safes. | Each value is the reference's, on all readings but those that the new judge excuses. Excuses are counted. The time that they cover, with any in fail-safe, is no more than today's edge spends in fail-safe on the same draws, so measure that first. |
| `no_value_is_computed_without_a_living_gateway_on_quick_links_that_lose_runs_of_packets` | The same, with 10% loss in runs. | The same. |
| `a_gateway_that_is_heard_but_late_is_done_without_only_after_ten_seconds` | No value without it until 9 s after its link turns slow, but for a first one on standard links. | The others have the reference's value without it, from when its last timely frame is too old. They do not flap, and have no fail-safe on its account. |
| `known_issue_no_value_is_computed_without_a_gateway_that_is_heard_but_late` | A fail-safe for as long as it is late. | The opposite, as in the row above. No late frame is ever used. It stops being a limit in `promises.md`. |
| `known_issue_no_value_lacks_a_gateway_whose_good_link_suddenly_becomes_slow` | No value without it for 9 s. | No value lacks it while a host has a frame of it that is young enough. It too stops being a limit. |
| `a_dead_gateway_is_done_without_at_once_on_standard_links_and_in_seconds_on_harsh_ones` | No fail-safe on standard links. It allows 6 s of one on harsh links. | Standard links as now. On harsh ones the 6 s go, and only a recorded burst of loss excuses a fail-safe. |
| `on_slow_links_a_dead_gateway_costs_nothing_to_what_could_not_depend_on_it` | Three outputs never fail safe, and `far` must. | Those three as now. `far` has no fail-safe either, and takes the total without the dead gateway. |

All others are P. That includes those which already forbid a fail-safe, such as `a_gateway_that_has_long_been_late_is_not_doubted_afresh_after_a_change`.

Three P tests in other files forbid a short total while every gateway that it counts can reach a host. They stand, and may not borrow the new judge's excuse:
`no_total_lacks_a_gateway_of_its_own_side_when_an_area_comes_back`, `no_total_is_short_when_a_pole_dies_as_links_to_gateways_become_long` and `no_value_is_computed_from_half_a_feeders_optional_readings`.

### Half-delivered revisions, in `half_delivered.rs`

Today a scope stays on the old plan until there is a leader. In the design a change has either not begun, or completes with no keeper. So each replacement demands **one or the other**:
with no seal in the record, no output has the new revision; with one, the whole scope has it within 5 s. It must meet both cases, by moving the keepers' death across the seal. With a leader back, the change is in force within 5 s.

The design completes a change only "so long as one copy of each part survives". In these scenarios the poles miss the save, so the two copies that allow a seal may both be on keepers, which then die.
Today that costs no fail-safe. A replacement that excused one there would be weaker, so the seal should wait for a copy that is not on a keeper.
But the design also seals after 2 s regardless. Where poles are down for longer, as in the first known issue below, waiting cures nothing: some other living pole must be given their part.

The last three known issues each begin with a demand that is met today: a restart at second 8, with the disk kept, stops no control. It must stand even if the issue stays.

| test | today it demands | its replacement must demand one or the other, and |
| --- | --- | --- |
| `the_old_plan_outlasts_a_long_outage_of_the_keepers_and_the_death_of_any_pole` | No switch for 45 s. | No fail-safe in those 45 s, whichever host dies. |
| `control_returns_when_every_pole_restarts_at_once_with_a_revision_half_delivered` | The old plan's count at second 16. | The whole count by then, under one plan. |
| `control_goes_on_in_an_area_that_is_cut_off_in_mid_delivery` | No switch until the cut heals. | No fail-safe. The seal counts from when it reaches the area. |
| `a_bus_that_is_half_moved_is_served_by_its_old_site` | No switch until the keepers return. | No fail-safe, with the bus's hosts really changed. |
| `the_feeder_is_whole_again_after_the_site_that_is_behind_has_been_cut_off` | The old plan's count at second 22. | The whole count by then, under one plan. |
| `a_gateway_that_has_skipped_a_plan_does_not_count_as_dead_in_it` | The first of three plans at second 14, and no short count. | One plan by then, and never a short count. The later save is not lost, though it may be merged. |
| `a_gateway_that_has_yet_to_find_its_hosts_in_another_area_does_not_count_as_dead` | The old plan at second 14, and no short count. | One plan by then, and never a short count. A gateway that was not told where to send is not excused as missing. |
| `a_gateway_that_restarts_with_a_revision_half_delivered_is_counted_or_fails_its_scope_safe` | The old count if its disk is kept, and the whole feeder in fail-safe if that is empty. | The others have the whole count with either disk. Its own inverters have their fail-safe, for want of a permit. |
| `a_plan_is_taken_up_as_soon_as_the_site_that_is_behind_has_it_though_its_gateways_are_dead` | A switch between 5.4 and 10.4 s. | A switch by 10.4 s. Only the lower limit goes. |
| `feeders_stay_on_their_plans_while_an_area_lacks_the_one_that_is_to_span_them_all` | No switch until the keepers return. | It is saved by 2.8 s, and no area has a fail-safe. |
| `known_issue_control_goes_on_when_poles_that_were_down_at_the_save_return_with_no_keeper` | No fail-safe at second 21. | The same, as a plain test, with the whole count. |
| `known_issue_a_half_delivered_revision_stops_no_control_when_a_gateway_loses_its_disk` | No other gateway's inverter is in fail-safe at second 17. | The same, as a plain test. |
| `known_issue_a_half_delivered_revision_stops_no_control_when_a_sites_hosts_lose_their_disks` | The same. | The same, as a plain test, where a copy of the part is left. If the last is wiped and control stops, that case stays a known issue or becomes a limit. It is not excused. |
| `known_issue_a_half_delivered_revision_stops_no_control_when_a_sites_hosts_restart_at_once` | The same. | The same, as a plain test. |

All others are P, since they accept either plan. So is `control_goes_on_when_every_keeper_dies_with_a_revision_half_delivered`, in `keepers.rs`.

### Overrides

No test here is C on their account. `in_force.rs` makes its changes with facts, which stay. Overrides and schedules need tests of their own.
The tests of write-only commands and of raised thresholds, in `states.rs`, already have their new meanings, and are P.

## P tests that lean on today's edge

Their demands stand. Their set-up must be said anew, in the helper where there is one, and must assert that the fault hits a node which was serving.

| helper | what it takes for granted | what it must become |
| --- | --- | --- |
| `named`, with a literal such as `"p3"` | In the village p3 is the root of f1, p4 a child, p2 the host of f1b5, and s1a the head. On a flat tree most poles host nothing. | The host in a given role, read from the plan. |
| `Stage::hosts`, `Stage::slices` | Each controller is a site, with a home, two standbys and a reserve. | The hosts of the part that serves a gateway, or of its parent, in order. |
| `Outcome::inverters`, by `"controller"` | A bus's controller is its first host. | The inverters that a part serves. |
| `Outcome::spells`, `Outcome::writers` | One host computed each write, and the others were asleep. | The host whose answer the gateway used. |
| `missed_by`, `new_edition`, `restart_a_sites_poles` | A site's first two hosts are poles, the rest are keepers, and delivery takes under 0.4 s. | Hosts that lack their part, as the record must show. |
| `commands`, `assert_one_command`, `hosts_obeyed_around` | Today's traces of a gateway that is served. | The same counts, from a gateway that runs a part. `assert_one_command` passes if there are no such traces. |
| `Outcome::with`, `Trial::judge`, `all_pass` | `convergence` excuses no wrong computed value. `phantom` has readings from controllers. | The new judge, and readings from gateways. This is the one change under every test. |

### Those that also assert a mechanism

Only the clause in the last column may change, and only when its mechanism goes.

| tests | what stands | the clause |
| --- | --- | --- |
| `a_killed_pole`, `a_pole_that_falls_silent`, `a_pole_that_is_cut_off_but_still_has_its_devices`, `a_pole_that_wakes_from_a_pause`, `a_pole_that_wakes_from_a_pause_takes_its_site_back_once`, `a_pole_that_comes_back_with_a_bad_disk`, `a_pole_that_is_reached_again_takes_its_site_back_once`, `a_failed_site_is_taken_over_and_handed_back` | No fail-safe. Another host serves within 1 s, or 1.2 s in the last, and the first serves again. | Exactly three spells, in `is_taken_over_and_handed_back_in` and in the last test's body. That is the rule of belief. Keep it if twins can. |
| `packets_that_are_lost_disturb_nothing`, `packets_that_are_held_back_cause_no_fail_safe`, `controllers_that_are_all_held_up_together_go_on_as_before` | No fail-safe where none is allowed now, and the first one's reactions within 1 s. | `assert_at_home` and `longest_away`, which time a standby's sleep, and that no standby computes on standard links. |
| `two_substation_controllers_that_hear_but_are_not_heard_cause_no_fail_safe` | No fail-safe, and a third or fourth host serves. | It finds that host by a line in the log, through `play_and_log`. |
| `it_closes_once_after_30_s_though_its_controller_is_killed_twice_and_counts_every_operation` | Every count and time. | Its proof that two hosts answered at once is that they took turns. |
| `a_tree_of_six_hops_keeps_its_leases` | This grid is accepted, and has no fail-safe. | Six hops. The deepest tree that is accepted needs the same test. |
| `each_level_of_a_tree`, `each_site_of_a_small_feeder_that_a_pole_heads`, `a_host_that_is_cut_off_gives_up_a_site_that_follows_its_own`, `a_standby_that_is_cut_off_does_not_count_itself_in_touch_for_hearing_its_own_site` | No fail-safe, and the last one's reaction within 1 s. | That the tree has three levels, or that a named node is its root or standby. |
| `control_goes_on_when_an_areas_depots_die_in_mid_delivery` | No fail-safe, and a switch by second 7. | Its proof that delivery was held up is a switch after 3.3 s. |

### Those that name a host or a level

| file | tests | what to say anew |
| --- | --- | --- |
| `areas.rs` | `a_scope_that_spans_areas_goes_on_when_every_keeper_dies`, `the_reserve_of_a_hub_makes_good_a_deploy_that_it_missed_and_a_lost_disk` | `with_a_hub_on_keepers` |
| `capacitor.rs` | Both. | p2, in the second's body, and the hosts that the example scenario fails. |
| `changes.rs` | `a_site_that_is_away_does_not_hold_up_a_deploy`, `a_root_or_a_leaf_that_fails_just_after_a_deploy_disturbs_no_inverter_that_stays`, `a_retired_inverter_whose_plan_has_died_is_given_its_fail_safe`, `a_takeover_does_not_keep_a_dropped_output_any_longer` | `named`, `hosts` |
| | `a_bus_moves_to_another_controller`, `a_bus_moves_to_another_controller_while_its_old_one_is_paused`, `a_site_that_has_restarted_does_not_take_back_a_bus_that_has_left_it` | `spells`, and the move itself. On a flat tree a move within a feeder changes no host. |
| `crowded.rs` | `a_crowded_feeder_has_time_to_take_over_the_parent_or_a_child` | `children`, which takes a child for a site. |
| `dead_link.rs` | All but the keepers' one. | The dead link is between two levels of controllers. |
| `failover.rs` | All. | `named`, `hosts`, `writers`, `only_the_reserve_can_serve`, `settles_though_it_keeps_coming_back`, `lose_every_host_of` |
| `false_alarms.rs` | `no_change_of_hosts_takes_a_device_back_to_its_last_setpoint` | The six poles that it pauses. |
| `field.rs` | `a_gateway_that_starts_while_its_depots_are_down_gets_its_permit_through_a_pole`, `a_controller_whose_clock_has_stood_still_serves_nothing_stale_to_a_new_peer`, `a_clock_that_stands_still_for_about_a_round_trip_of_a_long_link_stretches_no_lease`, `known_issue_a_pole_whose_clock_stands_still_for_a_moment_costs_no_failsafe` | `named` |
| `half_delivered.rs` | All six. | `missed_by`, `hosts` |
| `in_force.rs` | `a_site_that_lacks_a_change_and_then_dies_holds_up_no_other` | `hosts`. It needs a feeder with two parts, or there is no other site. |
| `keepers.rs` | `with_every_keeper_down_a_controller_reboots_with_a_bad_disk_and_takes_its_site_back`, `control_goes_on_when_every_keeper_dies_with_a_revision_half_delivered`, `wall_clocks_do_not_matter` | `named`, `hosts`, `spells` |
| `moves.rs` | `an_old_gateway_with_an_empty_disk_writes_nothing_among_hosts_that_are_restored_from_before_a_move`, `a_bus_that_is_given_to_a_controller_of_another_area_is_served_there`, `an_idle_gateway_that_is_given_a_bus_of_another_area_finds_its_hosts_in_time`, `it_does_so_at_any_time_between_its_searches_and_under_a_new_leader`, `it_does_so_when_the_keepers_have_restarted_since_its_last_search`, `a_bus_that_is_given_to_a_pole_with_a_dead_gateway_does_not_fail_safe` | `hosts`, `spells`, and that a bus's controller serves it. |
| `shared_pole.rs`, `swaps.rs` | The one in each. | Each grid is drawn to give today's pairs of standbys. |
| `simulator.rs` | `links_that_are_too_slow_for_the_deadline_end_in_fail_safe` | It slows only links between controllers, which a flat tree's readings do not cross. |
| `splits.rs` | All. | `named`, `hosts`, `f4_goes_on_without`, `hosts_are_cut_off_from_the_reserve`. Each cut was chosen for today's tree. |
| `states.rs` | `a_timer_counts_from_a_dip_that_any_fault_has_hidden`, `a_timer_on_an_absence_counts_nothing_from_before_a_gateway_restarted`, `known_issue_a_timer_runs_on_when_a_gateway_and_its_pole_die_just_after_another_reading_has_taken_over` | `named` |
| `still.rs` | Each that names a controller, and `timers_behind_one_slow_pole`. | `named`, `with_links_to_gateways`. Those on `lakeshore` also need a pole with over 25 gateways. |

### Those that pin a seed or a time

- In `seeds.rs`, each test that calls `pass` or `pass_in_draws` asks only the judge, even if it is named for a mechanism, as `old_plans_fall_asleep_without_crowding_out_the_new_one` is.
  They stand, but under new timing a seed is only one more seed, and no longer guards its bug. The four known issues there may pass by luck, which cures nothing. `pass` does not look at relapses.
- `the_count_is_exact_whenever_a_fault_strikes_the_operation` and `a_lost_disk_never_repeats_a_command_to_a_device_that_cannot_be_read_and_withholds_one_only_with_an_alarm`
  sweep a fault across the moment of a command. A quicker edge moves that moment, so widen the sweep and drop none of it.
- `a_command_is_not_given_again_when_one_optional_reading_goes_as_another_returns` and `a_command_is_not_given_again_when_only_a_timers_past_lacks_an_optional_reading` are timed to when a reading is given up, and do not assert that they hit it.
- `a_retired_inverter_whose_plan_has_died_is_given_its_fail_safe` allows 1.6 s from a deploy, and `a_section_moves_to_another_feeder_within_a_second_and_with_no_fail_safe` allows 1 s. Activation adds a round to both.

### Those that the design's own figures put at risk

These are P, so the new edge must meet them.

- `links_that_are_too_slow_do_not_multiply_traffic` allows 2.5 times the usual packets at 400 ms. The first model of twins rose 1.5 to 5 times at 700 ms, and from a lower base.
  `a_link_that_has_been_filled_empties_again` and `wrong_bands_cost_traffic_or_time_and_no_promise` also compare counts of packets, but only with their own.
- `poles_with_many_gateways_do_not_keep_their_harsh_links_full` allows 5,500 packets a second. That model sends 33 a second for a gateway on harsh links, against 2 on standard ones.
- `a_feeder_of_small_poles_hardly_ever_ends_a_lease_on_harsh_links` passes today by brisk edges. But `promises.md` gives users such figures, so its limits outlive that mechanism.
- Every `assert_no_failsafe` after a failure, and the search's gentle seeds, allow no fail-safe at all. That model had one in up to 3% of failures on standard links.

## The edge's own tests

These are sorted by file. Every test that is M or C here has been read, but for three in `link/tests.rs`. The P files were sorted from their headings and their tests' names.
Any file that is not listed is P, as are those of the daemon, the drivers and the engine. An M file goes only when each successor that its row asks for is there. Paths are in `crates/edge`.

| file | | |
| --- | --- | --- |
| `protocol/src/edge/tests/hedging.rs` | M, and P | Reach, loudness, stuck hosts and strain are M. The test of endless news is P, since `promises.md` cites it: three packets a tick to each host, whoever is dead, and the last news is sent. New tests must show that a calm edge is cheap and never stale, even as three of its four hosts die; that lost news arrives; that a deaf, dead or slow host is left, even in a stream of news or under load; that stale or partial replies raise no traffic; that a neighbour which is given up costs little and is soon found again; that a gateway tries once more before its leases end; and that a stranger is not heard. |
| `protocol/src/edge/tests/believing.rs` | M | Belief. New tests must show that an overtaken frame is dropped, unless its sender has restarted; that none looks younger than it is; that a restarted child gets no answer to its last start, and its old frame does not return; that a fuller frame is used until it is stale; that a host which leaves the plan takes its frame with it; that every host of a child can use an answer; and that hosts do not take turns. |
| `protocol/src/edge/tests/model.rs` | M | The model check of belief. `promises.md` cites it. The new choice of frame needs one, with planted flaws and the same three properties: it never goes back before news, it settles, and a stale frame gives way. |
| `protocol/src/edge/tests/harsh.rs` | M | Brisk, crowded and polling edges. `still.rs` has their promise, so none of its tests may go with them. |
| `protocol/src/link/load.rs` | M | Strain. A node that falls behind must still make less work, and catch up. One slow peer, or one pause, must not slow its other edges for long. |
| `protocol/src/link/loss.rs` | M | The estimate of loss behind the doubt of a silent gateway. |
| `protocol/src/link/tests.rs`, `protocol/src/link/clock.rs`, `protocol/src/link/fragments.rs` | P | Sessions, dates and pieces. Only three may follow a mechanism: `messages_share_a_datagram_and_second_copies_share_another`, `a_round_trip_that_was_held_up_is_soon_forgotten_and_a_link_that_has_slowed_is_waited_for` and `a_node_is_overloaded_only_while_it_is_late_for_its_own_timer`. |
| `protocol/src/edge/bands.rs`, `protocol/src/budget.rs`, `protocol/src/past.rs` | P | Bands, tokens and timers stay. Sizes in bytes follow the wire. |
| `controller/src/running/routes.rs` | M | Routes, which lineages replace. No output may return to a value on older readings. |
| `controller/src/tests.rs` | P | Who may say what. Its two tests of waking are M, but a gateway must still be unable to make a host run every old plan. Mirrors need such tests too. |
| `controller/src/tests/memory.rs`, `controller/src/inspect/tests.rs`, `controller/src/stock/tests.rs` | P | Thieves and delivery. Activation changes whom a pole asks for a slice. |
| `gateway/tests/rules/doubts.rs` | P, and C | The five tests that expect a fail-safe for a gateway in doubt are C. The other seven forbid one, or forbid a short total or a short lease, and are P. `no_value_lacks_a_living_gateway_however_long_its_scope_takes_to_be_whole` is C, but its successor must still refuse a value that lacks a gateway whose frames reach a host in time. |
| `gateway/tests/rules/leases.rs` | P, and C | Only [four tests](#the-second-reading) are C. The other tests of a new plan are P: no revision goes back, no value returns on older readings, later changes put off no plan's end, and a plan from before a revocation is not kept. |
| `gateway/tests/rules/overload.rs` | M, and P | Wanted plans and the pace of check-ins are M, but a gateway that is behind must still keep its leases through a deploy. The known issue is P: a permit comes within a second of an overload's end. |
| `gateway/tests/rules/` `assignments.rs`, `clocks.rs`, `holds.rs`, `moves.rs`, `questions.rs`, `restarts.rs`, `sensors.rs`, `states.rs`, `write_only.rs` | P | Their stub hosts, in `rig.rs` and `host.rs`, speak today's notes and give finished commands, so both must be rewritten. `clocks.rs` and `assignments.rs` also call on standbys. |
| `gateway/src/models/answers.rs`, `gateway/src/models/permits.rs` | P | Promises 2 and 4. The first must follow the new answers. |
| `gateway/src/doubt.rs`, `gateway/src/recent.rs`, `gateway/src/history.rs`, `gateway/src/formats/mod.rs` | P | This doubt is of a state that has started afresh, which `hold` needs. It is not the doubt that goes. |

## The second reading

Another model, which had written none of the above, read the body of every M and C test of the simulator, with the rest of `field.rs`, `half_delivered.rs`, `false_alarms.rs` and `crowded.rs`.
It read each edge file that had been marked M or C, and the controller's two tests of waking, and compared them all with `promises.md`, `failover.md` and the design.
It ran nothing, and did not check the other P tests or the lists of what they lean on.

| it found | it changed |
| --- | --- |
| The test of poles with many gateways asserts only a rate of packets. A ceiling that the new edge declares for itself could be any higher. `harsh.rs` also relies on it. | It is P, with its limit. |
| The successor for a root's return left its promise to the judge, which asks nothing of convergence until all hosts are back. | It demands computed values. |
| Three replacements had no figure: "in time", "bounded" and "a stated time". | Each has one, or a way to measure it. |
| One replacement could have passed by excusing a wiped copy, and three known issues hide a demand that is met today. | Neither can be lost. |
| The rows for `hedging.rs` and `believing.rs` named about half of the promises in them. They lacked failover before a frame is stale, and that a fuller frame wins. | The rows list them. |
| Four tests of `doubts.rs` already demand what the design wants, and a known issue of `overload.rs` is in the README. | They are P. |
| "The tests of when an output moves to a new plan" could have taken in those of order, reversals and revocation. | They are named below. |

These are the C tests of `leases.rs`. Each rests on an output deciding for itself when to move.

| test | its replacement must demand |
| --- | --- |
| `a_new_plan_that_covers_less_takes_over_in_the_end_or_as_soon_as_the_old_one_stops` | One write, and no fail-safe between the plans. |
| `a_plan_that_is_half_delivered_or_gives_no_answer_is_waited_for_only_while_there_is_no_leader` | An active plan that gives no answer brings its own fail-safe, as soon as today. One that is not active changes nothing. |
| `no_output_moves_to_a_plan_that_a_living_site_lacks_even_when_its_lease_ends` | No output moves to a plan that is not active, however long that lasts, even after a lapse. |
| `an_output_whose_old_plan_fails_early_in_a_rollout_takes_no_value_that_lacks_more_optional_readings` | No value lacks a gateway only because that is on the other plan, until the old plan's time is over. |
