# C17: leases lapsed outside an area that was cut off, and a cold start on a busy core missed promise 1

**How it showed.** Under a grid-wide total, cutting one area off lapsed 25,009 inverters elsewhere. And 100 controllers with their 1,000 gateways, started on one core that other work shared, were not all under control 20 s after the start.

**Found by** a review.

**Cause.** An answer that had given one child up was only a little fresher if another child was as silent, so it was not hurried down.
In the cold start, most messages are check-ins: each waiting gateway asks four or five controllers twice a second or more, and those compete with the keepers that it is waiting for.

**Fix.** [Such an answer is always hurried](../cheap-hedging.md). A gateway checks in each 2.5 s while it is strained, or with a controller whose receipt says that it is.

**Cost.** After an overload, an assignment or a permit may come 2.5 s later. A receipt has one more flag.

**Test.** `whichever_area_is_cut_off_no_inverter_of_another_fails_safe`. No inverter elsewhere failed safe in 64 further cuts of a tree of four hops, or in 25 of one of six.
`a_gateway_that_is_waiting_checks_in_seldom_if_either_end_is_behind`.

**Open.** The cold start still misses promise 1 while the core stays busy, though no controller dies. The simulator shows it with 0.003 of a core for each board:
`known_issue_c17_a_cold_start_on_boards_with_no_time_to_spare_takes_under_ten_seconds` is expected to fail. With 0.02 the start takes 2 s, with 0.01 it takes 4.5 s and with 0.005 it takes 9 s.
Until the first save, nearly all that a substation does is to answer check-ins, so its keeper's packets wait behind them.

Four rules for a gateway that has no assignment were tried together, and brought twelve simulated starts from 17 to 20 s or more down to between 7.6 and 10.0 s:

- It asks a depot that has no slice at all only each 2.5 s. That takes a new flag in receipts.
- So it does a controller that has missed three check-ins, if that is running and on a quick link, or if any controller has no slice. Both rules must end as soon as anyone speaks of an assignment, or they hold up ordinary starts.
- It asks depots that are strained in turn, one each 2.5 s.
- If any controller is strained when its first assignment comes, it waits 2 s longer for the first host before it calls standbys.

They are not in. They move the timing of every simulation, and in `a_crash_loop` a correction then took 1.04 s. They would also leave the slowest starts at 10 s or more, since the handshakes alone take each substation 2 s.
Leaving out the search before the first save made it worse, since the search brings the permit together with the assignment. Calling the depots only after the pole had answered, and sending the keepers fewer batches, did not help.

A second attempt used no new flag. A gateway with no assignment doubled its gap, up to 2.5 s, with each check-in that was missed. It waited up to 2 s for its first host, and called that seldom and in single copies. And its first assignment
came in one copy from each host, where a log had shown seven copies in all. Six starts then took 8.6 to 16.6 s, where they had taken 15 s or more. But those rules would also slow a gateway that has lost its disk, on harsh links or behind a dead pole.
Confined to a gateway that has a quick answer from some controller, and whose first host has said that it has nothing, they gave 11.5 to 17.9 s in ten starts. No form met the limit, so none is in.
