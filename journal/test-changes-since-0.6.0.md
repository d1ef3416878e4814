# Changes to tests since release 0.6.0, reviewed

A reviewer (a model) who wrote none of these changes read them, from 8b1e12f9 to 709bd89e and the later 2211cfb0, and ran nothing.

| Test or judge | What changed, and why | Verdict |
| --- | --- | --- |
| `crowded::a_crowded_feeder_has_time_to_take_over_...` | The cut-off pole became a known issue: 20 inverters fail safe in 5 of 24 draws. | **Weaker, much.** The bound is a mean of 20, up to the first draw that shows it, so it passes even if every draw fails so. For that fault the flat run's fail-safes and `all_controlled` go unchecked. |
| `field::a_clock_that_stands_still_for_about_a_round_trip_...` | Seed 31 became a known issue, and seed 41 replaced it. Cause not found. | **Weaker, on a safety promise.** That seed may have 12 stale leases. The bound counts them: nothing holds them to the half millisecond in the test's name. |
| `splits::the_slowest_failovers_take_under_a_second` | Draw 27 became a known issue, at 1.04 s. Cause not fully traced. | **Weaker, slightly.** One draw of 80 may take 1.05 s. It still may not fail safe. |
| `ordinary_day::known_issue_no_inverter_...` | Up to 48 draws in place of 12, since the first 12 no longer show the bug. | **Weaker, slightly.** The mean's bound is the same, but one bad draw may be up to four times as bad. The bug is also rarer. |
| `changes::a_retired_inverter_whose_plan_has_died_...` | Eight draws in place of one. If the save comes after the kill, the second runs from the save. The old draw's save took 1.46 s. | **Weaker in up to two draws,** where nothing bounds the save's time. The other six keep the old bound, which is more cover than before. |
| `storms::the_areas_of_a_large_grid_begin_a_change_in_turn` | It demanded that half the grid take over 0.25 s to switch, which quicker turns undo on purpose. It now demands no fail-safe at 28,000 datagrams a second. | **Weaker as a guard.** It no longer observes turns. It has one draw, and no control shows that this machine collapses without them. If changes get cheaper, it will pass with no turns. |
| Judge: `overrides` | A value may exceed an at-most if it is the declared `stop` value, and a stop may be in force as it comes and goes. A stop wins over other overrides. | **Weaker, narrowly and rightly.** Three negative cases guard it. |
| Judge: the search's `refusals` | Two more refusals count as right: dropping a never-claimed output under a possible stop, and dropping a state that its namesake has not caught up with. | **Weaker.** Neither excuse has a negative test. A namesake with no sample counts as differing, so a gap in the record excuses a refusal. |
| Judge: the record's `replay` | The keepers' halts and resumes are now revisions, so that halted programs can be judged. The search newly fails a needless halt. | **Weaker in independence.** A halt's text comes from the keepers, so the reference would share a wrong one. The new demand has no negative test. Real runs fetch no halts. |
| Judge: `convergence` | After a mending change it expects the resumed revision. | As strict. The deadline is the same. |
| Keeper: `teams::no_halt_does_without_a_failsafe_or_a_trip` | It demanded that the fact be refused, which was the bug. It now demands a save, a halt and unchanged rows. | **Weaker,** as an earlier review found. It compares the fail-safes and one view, and never the trip. |
| Keeper: `overrides::a_deploy_sets_an_at_least_...` | Its last deploy tightens a tag to -1, where it loosened it to 1. Loosening now needs leave. | As strict. `shelving` tests the refusal. |
| `seeds::the_first_seeds_with_flat_trees_pass` | Its last seed was taken out, and is back. | As strict, but by a lucky draw: nearly half of that seed's other draws have an omission, now a known issue. |
| `still`, `in_force` | No draw was moved: these files are unchanged. | As strict. |
| The plant's lag; the keeper's other `teams` and `permits` tests; the `ReadBack` stories; `a_missed_fact_restarts_unrelated_timers` | They follow fixes to the plant and the product. | As strict, by earlier reviews. Not judged again. |
| The IEEE 2030.5 property test | It allows 4 listed controls in place of 3, and newly bounds standing ones. | As strict, by an earlier review. Not judged again. |

After that reading, the bound for the cut-off pole was lowered from 20 fail-safes to the 6 of its draw. One draw of 40 of `gateways_that_go_dark_together_under_a_hub…`, and one of `traffic_is_back_to_usual…`, were moved to bounded known issues, and nobody else has read those two. The first was not traced. Both tests are weaker by that draw.

The change to the test of a clock that stands still has since been undone.
