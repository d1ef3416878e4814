# Bounds that came from one draw

## The problem

Any change to the controllers draws a simulation's chances anew. After the manifest, stamps and claims had been merged, three tests of known issues failed.
For each we asked whether the product had got worse, by playing many draws on `f015ab5e` and on `2326be64`. A second reader (a model) had also found tests that asked less than they seemed to.

## An island and a tag

`known_issue_an_island_obeys_a_tag_that_it_cannot_hear_of` bounded the whole time for which a tagged inverter was raised at 6 s, and gave a mean of 6.12 s. That time has two parts:

| draw | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| raised before the uplink returns, s | 4.68 | 4.34 | 4.38 | 4.48 | 4.58 | 4.50 |
| from its return until the tag is in force, s | 1.64 | 0.30 | 1.90 | 1.90 | 2.21 | 1.80 |

The first is the known issue, and may be 5 s: the uplink's 20 s less the wait of 15. Our first bound on the second was 2 s, and draw 5 failed it. That guess had left out the delivery.
By the code, a depot polls every 2 s and the slice must then come, so the bound is that and one round of chores, 2.5 s. We did not trace a draw to confirm it. The promise is 5 s.
Both bounds hold for every draw. Together they allow 7.5 s, where the old test allowed a mean of 6 s and any one draw.

## A merit order on harsh links

`a_wired_gateway_under_a_merit_order_is_never_served` may have 120 violations, and had 162. These are its seeds from 4101 to 4112:

| build | violations | mean |
| --- | --- | --- |
| `f015ab5e` | 4, 162, 4, 162, 4, 4, 4, 162, 117, 9, 4, 9 | 54 |
| `2326be64` | 162, 42, 48, 20, 4, 50, 5, 162, 4, 26, 4, 12 | 45 |

So it is no worse and not cured, and the older build fails that bound in three draws of twelve. The largest feeder has 160 inverters, so a bound of 162 on one draw would hardly bound anything.
An open scenario is now held to its bound on the mean of six seeds, as `Issue::is_on_average` does. The bounds are unchanged. This one has 54 of 120, and `a_wired_poles_death_fails_its_feeder_safe` has 36 of 200.
Each takes six times as long, about a minute on busy cores.

## Control that returns late

`known_issue_control_returns_in_time_after_many_faults_on_good_links` had not got worse. Keepers refused a random deploy of seed 117500433, whose fail-safe would ignore a schedule. The test is unchanged.
Its other seed, 77700882, had one output late in 11 of 28 draws on `f015ab5e`, and in 13 of 28 on `2326be64`. In the 14 that we read it was the same output, up to 1 s late after its gateway's disk was freed.

## A timer whose threshold is raised just as it is crossed

`a_timer_that_has_ended_stays_so_while_its_new_atom_holds` failed at its deploy of 8.3 s, where it allowed any number of writes of 0 and no other value. In five of ten draws the timer goes missing, as
[is meant](missing-timers.md). In each of those the inverter went from the old plan's cut of 3 to that plan's fail-safe of 1, in the same instant to the new plan's fail-safe of 0, and some 3 s later to 0 by rule.
The old plan reads the same timer, so 1 is its right value, and no judge objects. The test had left that out.

To serve the newest plan first might save the write, but only when both answers come together, and states rely on taking plans in turn. We did not try it.
That deploy now has a test of its own, in four draws, which allows just that sequence or its end. **It admits a write of 1 that the old test forbade,** and forbids repeats, and ending in fail-safe, which the old one allowed.

## Other tests that changed

| test | change |
| --- | --- |
| `assert_commands`, in the simulator's `states.rs` and `delays.rs` | It asked the product whether the output was sure, so a program that wrongly turned unsure relaxed some twenty tests. Each now says what it expects. |
| `a_ramp_that_an_output_cannot_depend_on_swallows_none_of_its_commands` | That had happened to it, and it demanded that the second command was *not* sent. Its ramp now has an output of its own, and both commands must be sent. |
| `no_delay_swallows_a_command_after_a_sensor_has_died` | It demands an alarm, so its name now has `in_silence`. |
| `no_pulse_of_a_ring_is_swallowed_or_repeated` | The third ring, a ramp that `next` resets, is back, with a number. |
| The seeds 79800493 and 79800085 | They were never traced and passed in one draw each. Each now has twelve. |
| The story `tag_without_take_lets_go` | It deployed a program that is now refused. It demands that `check` and `deploy --yes` refuse it, and that with `take min` the tag holds once the hosts are gone. |
| The rig `grant_as_planned` | Its permits are first permits. Otherwise a new timer is missing, and the inspector's test saw none. |
