# B5: a thief's slice could stop a controller at every start

**How it showed.** A slice with a formula 300,000 deep, sealed with a stolen substation's key, overflowed the stack of each depot that had stored it, at
every start. An endless cycle, or a join of many atoms, hung a host until its watchdog ended it.

**Found by** a review.

**Cause.** Formulas were decoded by recursion, with no bound. Nothing bounded a pass of the engine.

**Fix.** A formula is encoded as a flat list, and one that is over 512 deep does not decode. A rule with over 2,048 atoms is not sound. Each pass has fuel
for about a second of work and 50 MB of rows. A step that finds it used up gives a mark, so what depends on it fails safe, and the controller lives to take
the next slice. A start opens the slices that it hosts first. They were opened before they were stored, and with their revocations no other need be.

**Cost.** The format of slices has changed. The engine counts its work, which was not measured. A valid pass of over 200 million operations now fails
safe at once. It could not have held a lease before.

**Test.** `a_start_opens_no_slice_that_was_stored_unopened`, `a_controller_outlives_a_stored_slice_with_a_very_deep_formula`, `a_controller_outlives_a_stored_slice_with_an_endless_cycle` and
`a_controller_outlives_a_stored_slice_with_a_vast_join`. The first case passes on real processes.

**Since.** A stolen key could still end a running controller, with a small slice that inflates to more memory than the board has, and a keeper with such a snapshot.
A bound on the ratio of compression would not do, since a thief can pad a slice. Nor would a bound on one slice, since a thief can send many, or a small one whose assignments, rows or frames are vast.

So the daemon counts what it has allocated, and compares that with `memory_mb` in `node.toml`, or with what the board has. Inflating gives up at half of what is spare, and decoding at half of that and the reserve together. A slice is
taken only if there is room for its assignments and to wake each part. A step or a frame that there is no room for gives marks. With nothing to spare no note is heard, so parts fall asleep and free what they hold.
A quarter of the memory is kept for the slice that brings a revocation. A controller that is short for two minutes exits, and its supervisor starts it again. A keeper drops a message that it has no room to decode.

That costs an atomic addition for each allocation, and a second decoding of each entry that a keeper receives. Neither was measured. Opening one slice may take half of the memory at most, and all may fill three quarters,
so a plan that only just fitted its board is now not taken. The sizes of edges and assignments are estimates, which the reserve has to cover.

A new slice is opened beside the one in force, which the compiler did not count. On a board of 64 MB a slice of 2.0 MB was replaced and one of 2.9 MB was not, while the compiler
accepted 4.6 MB. It did not count what a standby holds either. Now a board must have room for two copies of every slice that it hosts, within three quarters of its memory. That refuses
plans from 2.0 MB, some of which would just have worked. At 1,000 controllers the most that any example or program of the suite has open at one board is 7.4 MB, and none is refused.
The tests are `a_plan_that_could_not_be_replaced_is_refused` and `a_standby_must_have_room_to_replace_what_it_stands_by_for`.

Keepers of 64 MB with a grid model of 7 MB dropped an entry again and again, and so saved nothing and did not say why. Now the leader refuses a deploy, a shadow or a file of facts unless it has room for four copies of the
entry, and of the snapshot that it leads to. A follower that still has no room says so in a new message, which an older build ignores. The leader then names it in an alarm, and steps out if no majority can follow. The entry is
dropped by the next leader, who refuses it if it is repeated. With only two keepers that takes more memory for the smaller one. The tests are `a_change_that_the_keepers_have_no_memory_for_is_refused_and_says_so`,
`saves_go_on_after_a_change_that_only_the_leader_has_memory_for` and `a_keeper_that_alone_has_no_memory_for_a_change_is_named_by_the_leader`.

A tester broke that in two ways. A row that has been put takes forty times its encoded size in memory, so facts were accepted that no restarted keeper could be sent. Rows are now counted as they are held, and single puts that add one are
checked too. And with one keeper down, the smaller ones were too few to go on without the entry. So each follower with under 2 GB to spare tells the leader how much it has, once a second, and the leader goes by the majority of those that answer.
It believes that for 5 s, or followers that had been given plenty would count as small for good (`followers_that_restart_with_plenty_of_memory_no_longer_count_as_small`).
Keepers of 64 MB then take about 9,000 rows. The tests are `no_more_facts_are_saved_than_a_keeper_that_restarts_has_memory_for` and `a_change_that_too_few_of_the_living_keepers_have_memory_for_is_never_logged`.

Against a thief, the tests are `no_slice_is_opened_that_a_board_has_no_memory_for`, `a_slice_that_inflates_or_decodes_to_too_much_is_not_taken`, `slices_that_each_fit_are_not_taken_without_end`,
`a_small_slice_whose_assignments_or_edges_are_vast_is_not_taken`, `a_small_circuit_whose_rows_or_frames_are_vast_gives_marks` and `a_parcel_that_is_too_long_or_inflates_to_too_much_is_lost`.
