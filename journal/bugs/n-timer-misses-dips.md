# A timer missed short dips, and counted time that nobody had seen

**How it showed.** A voltage was high for 0.6 s and normal for 0.2 s, over and over, and `for 1 s` came true about once in 100 spells. A lone dip
went unseen if a link was cut around it. `for 8 s` came true on a spell of 6.9 s when the sensor's gateway died at its end, and 1.5 s into
a second spell when that gateway was down for the dip.

**Found by** testers, and the outside check (P45).

**Cause.** A timer was reset by an event, the one answer that told of the dip, though each frame replaces the one before. And it ran on by itself
for as long as a lease lasted, which is 2 s beyond the last reading.

**The first fix** had a timer that had just seen two short dips take any missed news for another. It still missed a lone dip. It made timers 2 to 3 s late, broke P45 twice, and
about once in 100 spells was late for a reason that was never found. It is deleted.

**Fix.** A dip is now state. The compiler marks the inputs and fields that a timer could depend on. A gateway's frame carries their last 3.3 s
(`protocol/src/past.rs`), and each part runs the timers' steps on every moment of that (`controller/src/running/replay.rs`). Going down, each moment is joined with the
ones that it answers, as the present is, so each is one cut. The answer says since when each timer's atom has held. The timer shows the time from then to
the answer's oldest reading, and has no rate of its own. Just before its end it [asks for younger readings](n-state-waits-for-calm-neighbours.md). No controller remembers anything, so a
failover needs no rule of its own.

**Designs that were turned down.** A count of interruptions at the node that tests the atom cannot see a reading that never left its gateway, and is lost
in a failover. A count of readings that have left their bands would make bands a matter of safety, which they are too rough for, and a timer on
a noisy sum would never end. Sending each value's least and greatest needs a second evaluator, for intervals, which cannot decide a join on equal values.

**Cost.** The protocol and the format of slices change. A gateway still reads its saved assignment. Every frame has a byte more. What a timer could depend on is
sent and computed up to twenty times over, unless it stands still, and `explain` counts that, so a plan that times a long table may now be refused. A timer on a feeder's peak ends
0.3 to 0.7 s after its time on standard links, about 1 s if the links between controllers are harsh, and about 2 s if those to gateways are too. It shows whole seconds.
A required reading that is missing now starts a timer again at once.

**Limits.** Readings of different gateways are lined up to within a tick or two, and a time is known to within the difference between two routes'
delays. A sensor that changes more than twice in 180 ms has some samples left out.

**Test.** In the simulator, `a_timer_sees_a_lone_dip_that_its_links_lose`, `a_timer_counts_from_a_dip_that_any_fault_has_hidden`,
`a_timer_does_not_end_while_the_end_of_its_spell_is_on_its_way` and `a_timer_that_has_ended_starts_again_after_a_dip_that_its_links_lose`.
