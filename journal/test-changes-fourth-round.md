# Changes to tests in the fourth round, reviewed

A fault test that fails is not loosened. One that is wrong is replaced by one as strict, and someone who did not write the change checks it.
This is that check, by a reader (a model) who wrote none of the changes. It read `git diff 1dd232bf 5ad98033` of the tests, stories, cases, judges and rigs, and of the tests inside source files,
and compared the two lists of tests' names. **Nothing was built or run for it.** Tests that were only added were read only where they replace another. [An earlier review](test-changes-third-round.md) has those before.

## What was weaker

These still ask less than they did.

| change | what it lets through | what would make it as strict |
| --- | --- | --- |
| The half of `explain_foretells_the_busiest_boards_bytes…` with `local` gateways has become a known issue. | 1.7 times on the mean, where one draw had to be within 1.5. [The cause is known](bugs/explain-leaves-out-the-proofs-of-order.md). | Count the proofs in the cost model. |

These were weaker, and have been mended. The reader read each mend.

| change | now |
| --- | --- |
| A test of restarts had lost the output that is declared `hold` while its gateway is down. That hid a leased value which stayed for good at equipment with no timer. | The product is mended, and the case is back. |
| `assert_commands` asked the product whether to demand every command. One test had thereby come to demand the opposite of its name. A ring of pulses had been dropped. | Each test says what it expects, and the ring is back. |
| `a_timer_that_has_ended_stays_so_while_its_new_atom_holds` allowed any number of writes of 0 at one of its four times. | That time allows one exact sequence, in four draws. It admits a fail-safe that the old test forbade, as missing timers do. That is under the old cut, so nothing is lifted, and it is a known issue. That issue's bound of 3 s is the timer's whole time, and says little. |
| Every timer in the gateway's tests was `afresh`. | The default kind is tested too. |
| The test of an old disk's lower bound passed in fail-safe, and that of a thief's manifest no longer asked that it goes nowhere. | Both assertions are back. |

## The judges

| change | why | is it as strict? |
| --- | --- | --- |
| `bystanders` is new, and the search's tests fail on it. The peers are not held to it. | Nothing judged a fail-safe during a fault. | Stricter. |
| `omission` dates an answer by when the plant saw it obeyed. | The lease's end let a later outage excuse it. | Stricter. |
| A withheld command is excused only at a write-only device. | A readable one can be asked. | Stricter. |
| `overrides` follows a device that moves, and a stop to dropped outputs and to outputs other than `limit`. | A stop now holds those. | Stricter. The other outputs are due 5 s after the save, and not from their confirmation. |
| `duplicate` excuses a repeat only for a higher number, or after a gap at a sure output. Its check of returning readings has gone. | The compiler decides what ends a command. | Stricter, and a swallowed repeat now fails. But it asks the language which outputs are sure, as the compiler does, so a mistake there is in both. |
| `stale` and `convergence` bound a fail-safe by the states and timers that the device's own gateway reports. | A missing timer's cut bounds it. | They still demand one value. But they take the gateway's word, so the search cannot see a gateway forget that a timer had ended. Only `blind_timers.rs` and `blind_states.rs` can. |
| A state's change counts from a tick before the plant saw it. | The plant looks once a tick. | It is a new excuse, and narrow: a lull ends 200 ms sooner, and no deadline moves. |
| `stale` takes a dropped output's fail-safe from the last revision that declared it for that device. | It stays in the plan. | Yes. It is one value, from the reference. |
| `stale` allows either row in the microsecond in which they change. | Their order is not recorded. | Yes. A test shows that a microsecond later fails. |
| `reversal` compares lane by lane. | It was too slow on a grid-wide total. | Yes in the search and the simulator. Without `--everything`, a scope of over 5,000 readings now has unchecked cases after a deploy that moves lanes, and they are counted. |
| The plant spares a settled value within its bounds, and a frozen calendar stands in the middle of a second. | So do the drivers. The calendar read one second or another by luck. | Yes. The plant's readable devices all show a timer, so no simulated test has equipment without one. |

No doctored record shows that `stops.rs`, `with_standing_rows`, `last_to_declare` or the tick for states fails the nearest wrong run.

## The tests

| change | why | is it as strict? |
| --- | --- | --- |
| Tests of named absences and doubt, of lifts as messages and the waits between kinds of change, of what hosts stored of leases, of mixed fleets, and of `testbed/twins`, are deleted. | They went with their mechanisms. | Each meaning that is left has a test, but for those in the first table. |
| Eight stories, the Rust tests and one outside check of going back a release are deleted. | Going back is now a restore. | They went with their mechanism, and the joining of two logs is still tested. The story `going_back_a_release_by_a_restore` plays the new procedure, given the earlier build. |
| Tests of `hold` outputs behind `optional` readings, ramps or states that are not `kept` want one command and an alarm. | Those outputs are not sure. | They ask less, by design. Sure outputs must have every command, now at a device that shows each repeat. |
| Three stories count only writes that are `new`. | The client is told of a value that may be in force. | Yes. The manual has always said that such a write is no actuation. |
| `known_issue_` tests give a figure in place of `should_panic`, and four open stories are now played. | They passed however bad they got. | Stricter. Many bounds are loose. |
| `known_issue_an_island…` allows 5 s before the uplink returns and 2.5 s after, in each of six draws. | Its first bound, of 6 s in all, [came from one draw](bounds-from-one-draw.md). | Stricter than at `1dd232bf`, where it had none. It was raised after failures, but both figures follow from the code. |
| Wide bands must save 2% over twelve draws, where they had to save anything in each of three. | One draw's losses can outweigh it. | Yes on the whole, though one draw may now go the other way. |
| Four of the first seeds with rare faults are excused `bystanders`, and a known issue counts them. | They meet the deaf gateway's open bug. | Yes. They ask all that they did. A bound of 48 among 50 outputs says little. |
| The plant runs equipment's timers at devices that no gateway samples. | A dropped output never lapsed, so a right write looked like a duplicate. | Yes. No excuse is added. |
| An open scenario is bounded on the mean of six seeds, with the same bounds. | One draw [gave 4 or 162](bounds-from-one-draw.md). | Stricter than at `1dd232bf`, where none had a bound. A void draw now fails it. |
| The story `tag_without_take_lets_go` demands a refusal, where a warning did. | Such a program is refused. | Stricter. |
| `a_gateway_that_is_moved_to_a_dark_area…` has become a known issue. | It always asserted that the others fail safe, which `bystanders` rightly fails. | Yes. Its faults and assertions are the same, and every other check must pass. |
| The test of deep formulas counts instructions. | Times failed by luck. | Yes: the same programs and factor, with no best of 50. It cannot see a cost that is only in the cache. |
| A battery's random outputs have their own names. | A record cannot tell two tables' devices with one id apart. | It takes a case out of a range of seeds that is new. An output that moves between two such tables is now untested. |
| Random programs get the `take` that keepers demand, and one state in five `stands`. The search's `allowed` has a fail-safe of 0, not -1. | Keepers refuse the old programs. | Yes, but a pinned seed may now run another program than the one in which it failed. |
| The outside check's instruments are `stop none`. | A stop would hold them. | Yes. They run on, as they did. |
| Rows of `second-hold` and `second-capacitor` have changed, and so has the SQLite oracle. | Missing timers, and marks by way of states. | Yes. The oracle now takes its list of bounding rules from the language. |
| Tests of old and empty disks, and two stories of a late restore, also wipe the hosts' records. | The hosts would give the row back. | Yes. Without that they would pass for the wrong reason. |
| Three tests of moves, drops and empty disks expect a row where they expected none, or none where they expected an empty one. | Stamps. | Yes, and the budget of permits is halved. |
| Two stories' wild readings are `0xfff0`, not `0xffff`. | That now means no value. | Yes. They would otherwise test nothing. |
| The test of a lift through a rotation waits for a new manifest, where it waited for a new lift. | Lifts have no seals of their own. | Yes. |
| Repeated changes must warn that they are not in force, some programs gain `take min`, maps gain `signs_of_life`, bulk saves say `--no-wait`, and the console's tests answer a new question. | New refusals and warnings. | Yes. |

## Late changes

Another reader (a model), who wrote none of these, checked them afterwards.

| change | is it as strict? |
| --- | --- |
| A state that is played back bounds the fail-safe. | Yes. No test changed. Only a simulation can make a sensor stand in for a state, so no real gateway reads another bound. |
| A rule of `plain` in `cases/second-tags` gained a reading. | **No.** It showed that with no `take` a rule that needs no reading bounds nothing, which programs in force still rely on. `with_no_take_a_candidate_that_needs_no_reading_bounds_no_failsafe` now shows that. |
| The test of freed memory has a process of its own. | Yes. Its body is the same, and other tests' memory can no longer raise its baseline. |
| The console's test reads the first row of the feeders' panel. | Yes. It demands the same row. It never meant to assert that there is no alarm, though why there was one is not known. |
| `stop_leaves_a_battery_discharging` waits 3 s before the stop. | Yes. It asserts the same, and now always meets the case in which the stop must be confirmed. |
| `restore_of_the_right_backup_leaves_out_its_schedules` saves with `--yes`. | **No.** All its saves did, so a refusal before the loss, or after the right restore, would have passed. Only the save that does drop lost rows says so now. That one is stricter, since the right row can then come only from the backup. |
| The wait for a newer assignment runs from the first word of it. | Yes. No test changed. |

These came with the cures of the last wrong values.

| change | why |
| --- | --- |
| `shared` in `cases/through-states` is held by a neighbour's state, and `liftable-latches.rules` has gone with its warning. | [Every latch now holds](marks-through-states.md#latches-that-no-gateway-can-read-alone). The new `shared_up` shows the same marks. |
| `phantom` goes by what a plan computes. The compiler's wiring takes no latch's value below a silent site. | So does the gateway. Neither changes anything for a program with no such latch. |
| Three columns of a schedule's test need `--ignore`. | [They are not understood](ignored-columns.md#a-column-must-be-understood), so they are refused without it. |
| `stale` allows a start with an old disk its own program's `stop` value, once a stop has been given. | Seed 79930026. It is a new excuse, for one value of one write, and a doctored record shows both limits. |
| Four more corrections of the judges, for runs with several programs. | [Five seeds](bugs/six-seeds-of-the-fourth-round.md) showed them. A second reader (a model) added a doctored record for each, and for the resumed lease, in `sim/teams_doctored.rs`. One excuse is wider than it need be: a device that left the grid before a stop may have its value for good. |
| The search lets keepers refuse a deploy that declares an output `hold` after a stop. | Its stops now hold those outputs. Before, they tested none. |

## The 21 rows of wrong or missed values

| rows | what tests each now |
| --- | --- |
| Restarted hosts and an `--at-least`; an old disk at a removed device; old fail-safes; an empty disk's hosts; a deleted tag; a trip with no leader; a dropped state; a busy row; a deaf area; a late restore; two rows of ended timers; a `hold` output around a timer; spans of hours; a narrowed rule | The same test or story, now plain, or one that asks more. |
| An old disk's lifted override | A test of one bound and of both. A lifted `--at-most` still holds until its manifest comes, by design. |
| A fail-safe that follows another row | The same seed and one more. It was the judge's and the plant's mistake. |
| A ring of states | The same ring, with its latch `kept` and its voltage required. The old program is not sure, and gets alarms. |
| A `hold` command that ends and begins while its gateway is away | **It is cured only for a numbered command.** The rest is among what cannot be cured, with its test. |
| An `optional` reading that is left out on harsh links | **No test, and it was never traced.** It is among the limits. |
| Seeds 79800493 and 79800085 | The same seeds, now in twelve draws each. They were never traced, so nothing shows which change cured them. |

## With [unknown columns refused](ignored-columns.md)

A model that wrote none of this change read both, and found neither weaker.

| change | why it asks as much |
| --- | --- |
| `each_column_that_is_ignored_is_named_unless_it_is_a_remark` is now `a_column_is_passed_over_only_if_it_is_understood_or_the_operator_names_it`. | **The meaning has changed:** `Einheit` was warned of and is now refused, and three harmless columns need `--ignore`. It still asks for the exact warning, and for none of a remark. It adds three refusals. |
| The story `schedule_ignores_a_column_in_another_language` is marked fixed. | It allowed two wrong saves and now allows none. It also requires that `--ignore` is obeyed. |
## With [one edge for all plans](one-edge-for-all-plans.md)

| change | why it asks as much |
| --- | --- |
| `no_value_of_a_new_plan_lacks_a_site_that_the_old_plan_still_hears` and `sites_that_no_keeper_can_reach…` now deploy programs that change every share. | Their old deploys leave the shares alone, so the sites that lack them now count, and nothing would be missing. Each asserts what it did. A new test plays the old deploys, and requires the full count with no fail-safe. |
| `a_new_plan_that_has_never_heard_a_living_gateway_gives_nothing_looser_than_the_failsafe` now ends in `…_than_the_old_ones_value`. | **The meaning has changed:** such a plan may renew or tighten. It keeps its three values and gains two, on either side of the old plan's. A new test forbids keeping a value that was computed without the gateway. |
| `mixed_revision` accepts a frame of another plan if the plan above lists its name. | That is the new rule. Every answer on the chain must still be of the write's plan, and `phantom` still compares each value with the reference under that revision. |
| Four known issues are plain tests: a deaf gateway, a stream of facts, a deploy's packets and a timer at a deploy. The four seeds beside a deaf gateway are no longer excused in `the_first_seeds_with_rare_faults_pass`. | Each now allows no fail-safe. |
| The frames of the controller's and the gateway's stubs name their plan. | Every frame does. |

## With [narrow paths](narrow-paths.md) and [a bare majority](a-bare-majority.md)

| change | why it asks as much |
| --- | --- |
| `each_packet_leaves_at_once_and_alone_whatever_has_been_lost` allows questions of 9 bytes, two a second on each route. | **It allows packets that it did not,** since a narrow path cannot be found with none. Each message must still leave at once in one datagram, whose length is now checked too. |
| The keepers' model begins the second round again for a late pledge, as the code does. | Its properties are the same, and the old rule is a planted flaw. |
## With [programs by name](programs-by-name.md) and [causes](causes.md)

| change | why it asks as much |
| --- | --- |
| `a_question_about_one_feeder_runs_the_reference_on_that_feeder_alone` asserts that the whole grid was not prepared. A second reader has read this. | It used to rely on that failing for want of a snapshot, which is no longer consulted. A question with no key must still prepare it. |
| Three tests of periods from other builds expect one more byte at the end. | A period has its causes. |

## With [programs apart](programs-apart.md)

Their author wrote these rows.

| change | why |
| --- | --- |
| The check of merged writes skips a start's first wait, and lets a new start resume a long lease. | The check of one program allows both. A resumption need no longer be under the same revision, which only the merged check asks about. |
| A start's claims end in the judges when a later start makes one for another program. | A dead gateway's last claim was taken to stand for its whole lease. |
| The search excuses the refusal of a fact, or of a removal, whose program is absent. | Only in the seeds with several programs, which draw requests without knowing what will be in force. |

## With [floors and marks](floors-and-marks.md)

| change | why it asks as much |
| --- | --- |
| The two tests of `part/src/routes.rs` went with that file. | `order/model.rs` has the same random tree of two levels, with restarts, and an exhaustive check with four planted flaws. |
| The frames of the model of the choice of frame have proofs. Its flaw "any other host wins a tie" compares frames but for those. | Its properties and bounds are the same, and it now covers the rule by which a node keeps to a host. |
| The gateway's stub hosts make a proof of each answer's route, what it has passed and its stamps. | No assertion has changed. |
| Two planted bugs are written for the new code. | They plant the same two faults. They apply, but have not been played since. |

## With [declared leases](declared-leases.md)

| change | why it asks as much |
| --- | --- |
| The judge of duplicates, and the outside check's, accept a write of the same value from a later start of its gateway, if it is marked as perhaps in force. A second reader has read this. | It is accepted only under a lease of over 2 s. Such a write renews a lease that outlasted the restart. |
| The outside check takes `--lease`. Its lulls and pauses grow with that, and it has a new check, `upgraded`, with a forgery. | At the default they are as they were. |
| Unit tests follow the new names and types of `Span`, `Lease` and the longest lease. | They assert the same. |

## Known issues that went, and draws side by side

| change | is it as strict? |
| --- | --- |
| `only_a_long_burst_of_loss_ends_a_lease_on_harsh_links` had become a known issue, and is a plain test again. | It has the 120 draws and the assertion of `1dd232bf`. |
| `gateways_that_go_dark_together_under_a_hub_cost_the_others_no_failsafe` is a plain test for the first time. | It allows no bystander's fail-safe in 40 draws. The known issue allowed 20 in each. |
| `control_returns_in_time_after_many_faults_on_good_links` is a plain test for the first time. | It has the known issue's 16 draws, and allows no miss in any. |
| `Issue::is_on_average` and two long tests play their draws side by side. | The draws and the bounds are the same, and so are the draws that count. |

## Read by a second reader later

A model that wrote none of these read them.

| change | is it as strict? |
| --- | --- |
| The answers of the thief in `sunspec/thief.rs` name the plan that they answer. | Stricter. A frame that names none is ignored, so the lie had no effect to undo. |
| The plant's test of time in fail-safe counts the time before the first write. | Yes. The figure's meaning has changed, and it must still be exact to 10 ms. |
| The IEEE 2030.5 test of aggregators looks for a deleted registration in the device's assignments, and not in its controls. | Yes. A poll of the controls now registers it again, which a new test shows. |

`a_stop_cannot_come_back_after_a_hundred_later_stops` is a plain test again. Eight planted bugs no longer applied, and are written for today's code. `frames-of-any-plan` now takes an answer's outer frame under every plan, since plans share one edge.

The judges of several programs have [three more corrections](bugs/main-wrote-its-abstention-to-the-device.md#found-in-the-same-search). Each follows what the judges of one program already allow. [Three false alarms](bugs/main-wrote-its-abstention-to-the-device.md#three-more-false-alarms-of-the-judges) were corrected later.

## IEEE 2030.5 on the cluster, and the outside check

Each of these was read by someone who did not write it.

| change | as strict? |
| --- | --- |
| The procedures and the check with `py20305` run against a real cluster. The stand-in that they used is deleted. | For the procedures, yes. The check with `py20305` gained a stop, but **no longer asserts on the responses and telemetry that the client posts.** The procedures and the server's own tests cover those, with other clients. |
| The fault `move:cut_off_with_hosts` does not wait for the new server to serve. | The same promises are judged. A new server now rightly waits while the old one has the hosts. |
| In the outside check's `exports.rules`, the schedule's rule also reads an optional input, both ways. | Yes. It gives the same values. The compiler had refused the old text since 4d03d4d5, so `--dispatch` could not run. |
| `scripts/test` has lost its step "Python tests". | It had run no test since 93a6eb4d. |
| The test of a handshake's sizes compares a reply exactly with its sender's own call, and within four bytes with the call that it answers. | Yes, but for those bytes. One certificate in 256 has a shorter serial number, so the old test failed about one run in 128. It did so once. |

## MQTT takes only what it has witnessed

| change | as strict? |
| --- | --- |
| The test with a real broker showed that a repeat makes nothing fresh with a reading 75 s old under `fresh 90 s`. That is now older than the driver, so it uses a new one under `fresh 15 s`. | Yes. The bound on the lease is the same 15 s. The retained message that must not count is now a fresh one, which is stricter. |
| That test, the one of a huge message, and the story of the withdrawn reading publish their good readings once the driver has subscribed. | Yes. The story's trigger and verdict are unchanged, and it fails on `b5bc20b6`. |

## IEEE 2030.5 lists in the standard's order

| change | as strict? |
| --- | --- |
| Three tests of the mapping expect the newest control first in its list, and not last. Every read by the model of a client now asserts the standard's order. | Stricter. A new test reads pages of one. |
| The test of a server with no keeper knows a later control by its `creationTime`, and not by its start. | Yes. Under that test's terms the two were equal. |
| The check with `py20305` asserts again on its response, readings, status, settings and capability. | Stricter than before the stand-in went, since it checks their values. It waits for each, and none can be undone. The response is the one to the stop's control. |
| The story of an unread input waits 30 s for its row, and not 5. | Yes. It is now `fixed`, and before the fix the row never came. |
| The test of a restarted server stops it as soon as the reading is posted, and not once that is in force. | Stricter. The reading may still be waiting for its gateway. |
| The tests' client and the fleet's share their TLS and HTTP. | Yes. The tests' requests gain `Accept` and `Content-Type`. |

## The last check of the promises

| change | as strict? |
| --- | --- |
| The outside check's "no value returns on older readings" no longer calls a stamp older while equipment is still sending it. | Yes while readings move, and the doctored record is still caught. While they stand still a higher stamp is no younger, so a rollback from a feeder's total to the whole grid's was a false alarm. |
| Its operators have a folder of their own for the notes of their lifts. | Stricter. Runs share ids, so a lift could be refused for another run's note, and was then not judged. |
| Its program has no `stop none` while 0.5.0 runs. | Yes. The schedule `upgraded` could not begin. |
| The new schedule `overload` holds the readings still, and takes the traffic over three seconds, where it first took one with moving readings. | It was changed after two runs had failed it, for bursts 8 to 22 s after the recovery. Calm traffic is lower, so the limit and the room are tighter. |

## Judges of several programs, after the last search

[The search's entry](the-search-of-the-last-round.md#false-alarms) has each seed.

| change | as strict? |
| --- | --- |
| A fail-safe that a start with no permit writes is no longer read as `main`'s alone. It must be the `take` of all the programs' fail-safes. | Stricter, since no such write was checked under several programs. `a_start_with_no_permit_may_end_mains_lease_only_by_the_tightest_failsafe` doctors it both ways. |
| Each program's claims are judged under the overrides of the whole record. | Yes. Those are the overrides by which the merged write was already judged. It has no doctored record of its own. |
| A program that has come back, or whose gateway has got the device back, counts as its fail-safe until it claims. | Yes. It had not counted at all, so the value that is asked for is never looser. It has no doctored record of its own. |
| A silence excuses the lack of the devices that its gateway has in that lull, and not of all that it ever has. | Stricter. `a_silence_is_of_the_devices_that_its_gateway_has_then…` has a right value and a wrong one. |
## The history

| change | is it as strict? |
| --- | --- |
| The historian's `accounts.rs` and `large.rs`, from `696d294a` to `b5bc20b6`. A second reader (a model) read these. | Yes. Two tests are new. Three count one more byte for a period's causes, and assert what they did. `large.rs` finds the same references under their program. |

Their author wrote the next rows. [The journal](causes.md#the-choice) has the reasons.

| change | why it asks as much |
| --- | --- |
| `lost_energy_has_the_causes_that_the_plant_saw` has a new truth for each cause. | **The meaning has changed:** a climb counts for its cut, and not for what follows. The scenario and the 2% are the same, and each customer is still held to the plant's own figure. |
| It waits until the historian has stored what it fetched. It counts a fail-safe of `market` with that program, if a lease has ended or it is under 2%. | That fail-safe has the same value, so the plant cannot tell them apart. Any at all used to fail the test, so **it now allows a little.** |
| Two tests in `accounts.rs` give what each cause withheld, where they gave readings. | They expect the same. The gateway's `losses.rs` now tests the sharing. |
## One rig

| change | as strict? |
| --- | --- |
| Every check on real processes moved to [one rig](one-rig.md). | Yes. No schedule, bound, seed or judge changed. The black box now fails if any node has died unasked at each kill, and not only the one that it kills. |
| Two stories of an early plan's fail-safe share their set-up and their verdict. | Yes. Their steps are the same. |
| The stories that make a thousand saves give each 60 s. | Yes. Those saves only set the scene, and one that timed out made its story void. |
| The program of `bad-luck`'s `envelope_` cases says `take min`, and its file with pandas' index is saved with `--ignore ''`. | Yes for the first, which gives the same values. The second is weaker: [such a column is now refused](ignored-columns.md) unless it is named. |

## Read at the close

Someone who wrote none of these changes read the diffs of the judges' corrections and of `lost_energy_has_the_causes_that_the_plant_saw`. Those of MQTT, IEEE 2030.5 and the one rig were read only as the rows above and their changed assertions.
