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

**What the fix broke.** A tester found that it took "no past is known" for "was missing". A gateway that fell silent seemed to have been so for 3.3 s, so a timer on an optional reading's
absence ended early. A fact that brought a meter into an atom, a driver that changed its columns, and a deploy that widened a state each lost a past, and started an ended timer again. And a dip that an optional
reading told of late was ignored. Now every reading has a past, whatever its columns. A time that a frame does not reach is marked, and the answer says whether a spell follows a dip that was seen. A spell that begins in an
answer which lacks a gateway counts from that answer, and a dip counts whenever a gateway that was lacking tells of it. That costs a gateway about 1 kB for each sensor, and a timer up to half a second while a gateway of its scope is dead.
The tests are `a_timer_counts_the_silence_of_a_gateway_only_from_when_it_fell_silent`, `a_timer_counts_from_a_dip_that_an_optional_reading_tells_of_late`,
`a_timer_that_has_ended_stays_so_when_a_deploy_widens_a_state_that_it_reads` and `a_readings_past_outlasts_a_change_of_its_columns_and_is_there_when_a_deploy_first_times_it`.

A timer could also end some 30 ms early, since a time crosses links as a lower bound, and so made its spell seem longer. It now waits out the most that the answer's route can have added, which is about
a quarter of a second on standard links, and mostly passes while it waits for its last readings anyway: `a_timer_allows_for_its_spell_having_been_dated_too_early`.

That allowance rested on measured round trips. The outside check then saw `for 2 s` come true after 1.75 s, in a spell that began 0.1 s after long links had become quick. A link in that state makes readings seem older for a second or so, while its round trip has already fallen. No reading is dated too early by more
than the age that its answer seems to have, so the timer now allows for that if it is more, and takes the least that any whole answer of the spell allows. That cause was found by reading. The early end was seen once, and came
back neither in simulation nor in 16 such changes of links on real processes, with or without the fix. The test, `a_timer_allows_for_as_much_dating_error_as_its_answers_are_old`, gives a gateway such answers directly.
A later sweep did not confirm that cause either. In 300 simulated runs, long links became quick from 1 s before a spell to 0.5 s into it, and no timer ended early with the fix or without it. Nor did any end early, or run across a dip of 0.3 s, in over 1,000 runs
with random slow and reordering links, cuts, failovers, restarts, facts and deploys. So the early end on real processes may have had another cause.

The tester also timed a sum of 200 noisy inverters behind one gateway, whose past collapsed a link of 256 kbit/s with 3% loss. The cost model did not count what gateways send for timers. It now does, so
such a deploy is refused if the controller's link is declared: `the_past_that_gateways_send_for_a_timer_counts_against_their_controllers_link`.

That left the traffic as it was. What collapsed the link was that a frame of 10 kB went twice, to four hosts, every 70 ms, as soon as one was lost. Each moment is now packed as a table is, which makes that frame about 4 kB. And a frame with so long a past
is *heavy*: it never goes twice, and goes at most four times a second to the host that is believed, and once a second to each other. Notes go without it meanwhile. That can delay such a gateway's news by 250 ms. Sending a host only the moments that it lacks was turned down. It does nothing for
the standbys, which have none, and the moments of one frame are not those of the last when sensors are sampled at different times. The test is `a_timer_on_200_readings_leaves_room_on_a_narrow_link`.

**Shorter dips.** A sensor that changed more than twice in 180 ms had samples left out. Every sample is now kept, up to 25 a second, and of more the least and the greatest, so no dip across a threshold is lost at any rate. Such a sensor's past can be four times
as long as the compiler allows for. And readings that changed within a tick of each other were always taken to have changed together. They are now put in order, to within 60 ms, if that takes no more than twenty moments, as it does for contacts and states.
The tests are `a_timer_sees_every_sample_of_a_fast_sensor`, `a_lone_dip_or_peak_is_kept_however_fast_the_samples_come_and_the_past_stays_short` and `a_timer_sees_a_short_dip_between_two_readings_that_seldom_change`.

**Open.** Noisy readings are still lined up only to within a tick at each level of the tree, so a dip that short between one falling and another rising may go unseen. Putting them all in order would take a moment for each sample of each sensor, which is 13,000 in each frame
for a feeder of 800. And no design could be exact. A link's delay is known only as a round trip, so two runs in which two gateways' readings change in opposite orders can give the same messages, and a timer that is right in one is wrong in the other.
Putting noisy readings in order to within 60 ms, as quiet ones are, was tried. It takes up to 55 moments and not 17, and passes the test. But a village with a timer on noisy voltages then sent 1.6 times the bytes on standard links, and up to twice on harsh ones. There 40 s of a timer on the peak cost 409 inverter-seconds
in fail-safe and not 19, and of one on a sum 548 and not 179. It was not kept, since that is worse than missing a dip which is shorter than the time between samples.
`known_issue_a_timer_sees_a_short_dip_between_two_noisy_readings` is expected to fail.

**A gateway that dies just after another reading has taken over.** A gateway that had been given up was silent in all of an answer's past, though the language has its optional readings missing only from then. Say that the atom is "any voltage is high", a second voltage rises, and the first one's gateway dies half a second
later. The answer showed a dip before the rise, and an ended timer started again. A tester found it. Having the timer ignore a dip in such an answer was turned down, since it would then miss real ones and end early. A part now keeps the last frame of a gateway or child for 3.3 s after
giving it up (`controller/src/running/view.rs`). In the past that frame stands until then, just as it did in the answers of the time. If the gateway returns and tells of a dip, that still counts. A host that never had the frame has seen nothing
of that reading, which has [an entry of its own](n-timer-starts-again-for-another-gateway.md). The cost is the memory of that frame. The test is `a_timer_runs_on_when_a_gateway_dies_just_after_another_reading_has_taken_over`.

**A dip that never was.** A review found that an ended timer on a feeder's peak started again when one noisy voltage fell 0.4 s *after* another had risen, in 10 draws of 16. The rise had not moved the peak, so its calm gateway had yet to send it. The fall was news, and was joined
with the old reading. That is a fair cut, and a setpoint is put right a moment later, but a timer lost its whole time. A timer now remembers the spell that a dip has broken, and asks for readings that are all younger than the dip. If their past shows that the atom held throughout, with no gateway
lacking and under the same plan, the spell goes on. No draw then started again. One cost is a busy round after each dip. The other is that a dip between two noisy readings which the past cannot resolve is now forgiven even if the present showed it: 6 of 16 that lasted 0.1 s, 1 of 16 that lasted 0.2 s, and none of 48 longer ones,
where all had been seen. Those are no longer than the time between samples, and lifting a cut for a timer's whole time is the worse mistake. The tests are `a_timer_goes_on_after_a_dip_that_came_only_of_a_calm_gateways_old_reading` and `a_timer_counts_from_a_dip_of_two_ticks_between_two_noisy_readings`.

**A raised threshold.** A tester raised a threshold from 100 to 115 a second after the voltage had gone from 110 to 120. The timer stayed at its end, so a trip came a second into a spell over 115. The new plan did find the dip in the past, but the gateway took that time to be covered by earlier answers.
Now no answer covers any time for a later plan. The timer counts from a dip that the first answer of a new plan shows, and until that answer its frames say that it has been told of no dip, so that nothing changes on its word meanwhile. A timer that is set back in this way is afresh, so it repeats no `hold` command.
The cost is that an output which rests on such a timer can wait one more round after a deploy. The tests are `a_timer_counts_only_time_over_a_threshold_that_a_deploy_has_raised`, `a_dip_that_only_a_new_plan_finds_in_the_past_resets_a_timer_and_holds_up_no_output` and
`a_command_is_not_given_again_when_a_raised_threshold_starts_its_timer_again`.

**Open.** That reaches back 3.3 s. Take `for 1 h`, and a threshold that is raised from 100 to 115. In one run the voltage has been 120 all day. In another it was 110 until a minute ago. Both have given the same answers, and have the same past in their frames, but the test should stay true in the first and
be false in the second. So no rule at the change can be right in both. Running on is right in both by the rules that were in force at each moment. Starting again, even if only where the compiler finds that the atom has changed, is wrong in the first by either set of rules: it lifts a cut for an hour
while the voltage is over both thresholds, and a threshold that is adjusted every few minutes would keep the timer from ever ending. That was reported as a bug when every change did it. Only the readings of the timer's whole time could tell the runs apart, since an atom may test a sum over many gateways.
For that hour on a feeder of 800 they are 14 million, which would have to be sent and computed within the 5 s of a deploy. `known_issue_a_timer_counts_only_time_over_a_threshold_that_is_raised_long_after_it_was_crossed` is expected to fail.

**Test.** In the simulator, `a_timer_sees_a_lone_dip_that_its_links_lose`, `a_timer_counts_from_a_dip_that_any_fault_has_hidden`,
`a_timer_does_not_end_while_the_end_of_its_spell_is_on_its_way` and `a_timer_that_has_ended_starts_again_after_a_dip_that_its_links_lose`.

**Later.** The raised threshold is taken up in [W23](w23-timer-counts-time-over-an-old-threshold.md).
