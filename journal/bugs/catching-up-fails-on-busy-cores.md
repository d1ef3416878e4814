# Catching up failed by chance

**Found by** the project's own stories, played on busy cores.

**How it showed.** In 18 plays of each, `a_lift_overtakes_the_schedule_that_was_saved_before_it` gave 8 kW for 0.06 s in 12.
`an_area_that_returns_closes_tagged_switches` and `an_area_in_failsafe_returns_and_runs_under_a_stop` each closed a tagged switch once.

**Cause.** The first guess was that a busy machine used up the wait of a second or two. That was wrong: in every failure that was traced, the leader had replied within a third of a second.
The host's reply said only "go ahead". What the gateway lacked was left to separate warnings, and to the order in which it looked at them.

- The switches were closed by the old plan. The reply came 4 ms and 140 ms before the new assignment, and named no revision.
- The reply came together with the first word of the new booklet, and the gateway took its lifts before it looked at such word.

Reading found more of the kind. A reply had no number, so an old one cleared a new question, and a host reused one for 1.5 s. A follower's board replied for other areas, having checked only its own.
A deposed leader's board replied, and so did one whose keeper had yet to cut the bundles. A gateway's 3 s ran on while it heard nobody. And a host that knew it was behind replied after 2 s all the same.

**Fix.** Evidence replaces those time-outs (`protocol/src/directives/catching_up.rs`).

1. Questions are numbered. A node replies only on the reply to a question that it has asked since.
2. The leader replies after a read through Raft, once its board has each slice, piece and bundle that was then saved.
3. Nobody is replied to before it has acknowledged each piece and bundle that it is owed.
4. The reply names the saved revision of the gateway's site. The gateway waits for that, however long, and a returning output then takes no older plan.

A lift waits in the same way, so it no longer carries revisions of its own, nor ends its wait after 30 s.

**What no design can cure.** An area that reaches no leader cannot tell dead keepers from a cut behind which something was saved. To wait for ever would end control in each island at its first lapse,
while one that had not lapsed ran on by its old plan. So an output returns once hosts have answered for 15 s with no word of a leader. A lift never does.
That alone failed five tests of `sim/half_delivered.rs` and `sim/activation.rs`, which want control back within about 3 s with every keeper and depot dead. A leased output or a state therefore waits only 2 s, as before, if no substation answers at all. With 2.5 s one of them still failed.
The test is `known_issue_an_island_obeys_a_tag_that_it_cannot_hear_of`.

**Tests.** `sim/catching_up.rs` draws the fault, the order of the returns and the delays; `POLETOP_TEST_DRAWS` gives it more draws. The gateway has `an_output_that_is_shown_to_be_behind_waits_for_as_long_as_it_is` and its neighbours. There are seven stories.

**Cost.** With no leader in reach, an output that has lapsed for over 0.7 s returns after 15 s and not 1, if its depot is up, and a lift that has arrived is not obeyed. A fail-safe that lacks some gateway counts as such a lapse.
The leader makes at most one read through Raft in 70 ms while any gateway waits.

## A tester of this fix

A model who wrote none of the code found that it waited too much, in five ways.

| how it showed | what changed | story |
| --- | --- | --- |
| With no leader, a latch missed a trip during its 15 s. | A state waits 2 s at most. | `latch_misses_a_trip_while_it_waits_for_a_leader` |
| A neighbour's large schedule kept a gateway in fail-safe for 45 s. | A reply says whether it covers schedules, and only a gateway that reads one waits for that. It still waits for its whole area's. | `a_neighbours_schedule_keeps_a_gateway_in_failsafe` |
| An area that reached only followers never obeyed a lift. | It does after 8 s in their reach. That is a duration; a follower that read through its leader could give evidence. | `a_lift_is_never_obeyed_by_way_of_followers` |
| Poles that could reach the leader asked only their depot, which could not. | They ask the keepers after 2 s. | `poles_that_reach_the_leader_miss_a_tag_behind_a_cut_depot` |
| A gateway waited for ever for a revision whose keepers had died. | The 15 s run from the leader's last word. | None |

This fix also had [a lift wait behind overrides that were sealed afresh](a-lift-waited-behind-overrides-that-were-sealed-afresh.md).

The same tester found two older holes, since fixed: [a fail-safe for want of a reading](a-failsafe-for-want-of-a-reading-skipped-catching-up.md), and [another gateway's old rows](another-gateways-replaced-schedule-was-followed.md).
