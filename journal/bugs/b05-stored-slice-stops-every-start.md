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

**Open.** A stolen substation's key can still end a running controller, with a small slice that inflates to more memory than the board has, and a keeper with such a
snapshot. The controller then starts again, since a slice is opened before it is stored, but the thief can repeat it until it is revoked. A bound on the ratio of
compression was considered, and a thief can pad a slice to meet it. What is left to try is to tell each controller its board's memory in its configuration, and to
count what is decoded against that. The test is `known_issue_b05_no_slice_is_opened_that_a_board_has_no_memory_for`.
