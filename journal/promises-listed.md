# What poletop promises

Taken from the brief and the documents, by models that wrote none of the code: first at commit 88f3375, and last [at the end of the third round](breaking-the-last-build.md). Where a document promises less than
the brief, the brief stands: see [the last section](#where-the-documents-promise-less-than-the-brief). [The outside check](outside-check.md) judges many of these,
by these numbers. A *probe* is a program whose setpoints spell out the readings, the program and the facts that they came from.

The last column says what checks each promise. `run` with a schedule and `rest` with a case are in [`testbed/checks/outside`](../testbed/checks/outside/README.md),
and `control-room` is beside that. All three use real processes. Any other name is a test that `scripts/test` runs. A check does not mean that the promise
always holds: [the known issues](../docs/known-issues.md) say where it does not.

## The brief, in its own words

| | promise | how an outsider checks it | checked by |
| --- | --- | --- | --- |
| P1 | "Once inputs stop changing for 2 s with all controllers reachable, every issued setpoint equals a central reference run of the program on those inputs, within 3 s." | Heal everything and hold readings still. From 5 s on, compare what each device holds with a reference of your own. | `run`, every schedule |
| P2 | "No setpoint is ever computed from inputs older than 2 s or from a mix of program versions; a controller missing fresh inputs applies the program's declared fail-safe value instead." | A probe gives the time of its oldest reading, and the edition at each stage. Silence a sensor, and look for the fail-safe. | `run`, every schedule |
| P3 | "A program version or operator fact counts as saved only when acknowledged, meaning it is on disk at two controllers; it then survives any single crash." | Save while keepers are killed, and one loses its disk. Every acknowledged change must be in `history` and `facts` afterwards. | `run`, every schedule |
| P4 | "Each inverter receives setpoints in increasing version order and never a duplicate actuation after failover." | Keep every write that each device gets, through every restart, lost disk and change of grid. | `run`, every schedule |
| P5 | "Measurements arrive every 200 ms per device and corrective setpoints must land within one second." | Step one bus over 1.05. Time the cut at the feeder's last inverter. | `run` basic, slow |
| P6 | "after a storm, 3% of controllers restart at once and their facts and rules must be rehomed without double actuation." | Kill 3%. While they are down their devices must get computed setpoints, with the right facts, within P5 and P4. | `run` basic, crashes |

## Setpoints

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P7 | Even while readings move, each setpoint is the reference's on one cut of real readings. No reading counts twice, and there are no phantoms. | README, promises.md; the brief's "churn storms" | A probe compares a reading on the way up with itself on the way down, and counts readings. Oscillate a voltage. | `run`, every schedule |
| P8 | A setpoint is computed under one revision: the program, grid and facts of the revision that it names, which was saved. | promises.md, glossary.md | A probe gives its edition, facts and members. Compare with `history`. | `run`, every schedule |
| P9 | A lease ends at most 2 s after its oldest reading. No `rule` value is sent after its lease. | ARCHITECTURE, driver-socket.md | Compare `expires` of each write and renewal with the probe's time. | `run`, every schedule |
| P10 | When a lease ends, a running gateway writes the declared fail-safe, with no controller alive. | gateway.md, promises.md | Cut gateways off. Time the `lapse`, and check its value. | `run`, every schedule |
| P11 | A missing required reading, or one out of range, sends what could depend on it to fail-safe within 2 s. | language.md | Silence or break one voltage sensor. | `run` basic |
| P12 | A failure or a silent sensor reaches only the setpoints that could depend on it. | promises.md, language.md | Fail one feeder. Watch the others. | `run` basic |
| P13 | At each device and output the revision never goes down. | promises.md, failover.md | As P4. | `run`, every schedule |
| P14 | A value in force is renewed, not written again. | failover.md | Look for two equal writes in a row. | `run`, every schedule |
| P15 | Equipment has one writer, its gateway. | ARCHITECTURE, promises.md | Move a device that two gateways can reach. The old one must not write after the new one. | `run`, every schedule |
| P16 | After any start a gateway writes nothing for 2 s. | gateway.md | Time the first write. | `run`, every schedule |
| P17 | A gateway that is stopped by SIGTERM writes the fail-safe at once, and leaves a `hold` output alone. | gateway.md | Send it. | `run` tour |
| P18 | Failover needs no keeper. With every keeper down control goes on, and a controller can reboot. | promises.md, keepers.md | Kill all keepers, and restart a pole. | `run` keepers, known |
| P19 | Any one living host of a site serves it. A controller's restart, or its replacement with an empty disk, costs no setpoint. | failover.md, operations.md | Restart controllers one at a time. | `run` power, known |
| P20 | Oscillating inputs cannot multiply traffic. Fan-in is spread over a tree. | ARCHITECTURE; the brief's "what breaks" | Count packets with and without oscillation. | `rest` traffic; `backstop_is_one_tree_within_the_bound_on_fan_in` |
| P21 | No promise depends on wall clocks. | promises.md | Step the calendars of nodes. | `rest` calendars |
| P22 | The traffic of an overload or of slow links dies away within a second or two of healing. | failover.md | Starve the nodes of CPU, relieve them, and judge P1. | `rest` traffic; P1 in `run` overload, queues |
| P23 | Arithmetic is exact to six places. Controllers agree with `poletop eval` to the last digit, for every valid program. | language.md, promises.md | Compare with an interpreter of your own, on many programs. | `rest` arithmetic; `every_setpoint_of_a_random_program_matches_its_cut` |

## Saving

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P24 | Refused (exit 1) means that it will never take effect. | keepers.md | No refused id is ever in `history`. | `run`, every schedule |
| P25 | One request id is applied once, however often it is repeated. | keepers.md | Repeat ids after unknown outcomes, and after saved ones. | `run` keepers |
| P26 | `facts` and `history` show every change saved before they were asked, and nothing else. | keepers.md | Read while saving and failing keepers. Compare each answer with the final history. | `run`, every schedule |
| P27 | Changes are judged in turn: one saved before another was sent has the lower revision. | keepers.md | Compare revisions with the operators' clocks. | `run`, every schedule |
| P28 | With five keepers, saves go on with two down. After a power cut to all, four are enough. | keepers.md | Kill them, and save. | `run` keepers, seats |
| P29 | A keeper with an old, empty, corrupt or full disk rejoins by itself, and nothing saved is lost. | keepers.md, operations.md | Damage one at a time. Wait for `following`. | `run` keepers |
| P30 | With too few keepers, nothing is called saved. | keepers.md | Kill three of five, and save. | `run` keepers, three |
| P31 | `put --from` saves every row as one revision, or none. | keepers.md | Send files with a bad row. Watch a probe for half a file. | `run` basic |
| P32 | Facts outlast deploys and rollbacks. | keepers.md | Compare `facts` and probes across them. | `rest` deploys; P3 and P8 in `run` basic |
| P33 | A fact put `--for` a time lasts that long, then ends by itself, and the lasting row is back. | keepers.md | Read `facts` before and after, through changes of leader. | `run` basic, keepers |
| P34 | `history` shows every change ever saved, with who made it, even from the archive. | keepers.md | Save over 1,000 changes, and replace disks in turn. | `run`, every schedule |
| P35 | If more than one disk was lost and a controller can show it, the keepers say so and publish nothing. | keepers.md | Empty three disks. | `rest` old_disks, empty_disks, old_disks_with_poles_off |
| P36 | `keeper replace` moves a seat and loses nothing. | keepers.md | Do it while saving. | `run` keepers |

## Deploys

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P37 | A deploy or a fact causes no fail-safe and needs no restart, if nothing fails meanwhile. | promises.md, README | Count fail-safes around each. | `run` basic |
| P38 | `rollback` brings back the earlier program and grid, as a new revision. | keepers.md | A probe's edition and members. | `run` basic |
| P39 | A grid deploy adds, moves and removes devices and controllers, with no restart. | gateway.md, operations.md | Do so, and judge P1 and P4. | `run` grid |
| P40 | A shadow reaches no controller. `promote` deploys only the shadow that was named. | keepers.md | Look for the shadow's edition in setpoints. | `run` basic |
| P41 | A change that drops an output, has a large effect, or that the boards cannot run, is stopped until its own flag is given. | keepers.md, costs.md | Try each without its flag. | `rest` deploys |
| P42 | A site that lacks a revision after ten seconds is `OVERDUE` in `status`. | keepers.md | Cut one off from the keepers, and save. | `rest` overdue |

## States and timers

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P43 | One reading causes at most one jump of a state, however many hosts run. | language.md | Count pulses in a state, and show the count in an output. | `run`, every schedule |
| P44 | A `kept` state is saved before a jump is reported, and outlasts a restart and a deploy. | language.md | The count never falls while its disk is sound. | `run`, every schedule |
| P45 | `for N s` is true only once its atom has held that long, and then is. | language.md | Give short and long spells, and time the output. | `run`, every schedule |
| P46 | A `hold` output has no lease and no fail-safe: it stays as last set. | language.md, promises.md | It gets only `rule` writes, with no `expires`. | `run`, every schedule |
| P47 | A rate ends when its oldest reading is 2 s old. A state stays within its range. | language.md | Cut off a gateway with a ramp. | `rest` rates |
| P48 | The calendar is missing while the gateway distrusts its time. | language.md, gateway.md | `trust_clock = false`. | `rest` clocks |

## Revocation and roles

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P49 | `view` can change nothing. `operate` cannot deploy, roll back or revoke. Nobody acts under another's name. | keepers.md, threat-model.md | Try. Check the names in `history`. | `run` basic |
| P50 | A revoked operator's later changes are refused, and so are their reads. | threat-model.md | Keep using the profile. | `run` basic |
| P51 | A revoked controller is shut out for good, and its standbys host its site. | threat-model.md | Leave it running. No later write names it as `host`. | `run` basic |
| P52 | A revoked gateway is shut out for good: its readings count as missing. | threat-model.md, gateway.md | Leave it running. Its feeder must fail safe. | `run` basic |
| P53 | Every link is authenticated and encrypted. A stranger can only drop, delay and repeat. | threat-model.md | Replay and alter packets. Call with no certificate, or another authority's. | `run` slow; `rest` strangers |
| P54 | A stolen pole sways only the sites that it may host. Nothing that a thief sealed outlives its revocation. | threat-model.md | Needs a hostile peer. | `poletop/tests/sunspec/thief.rs`, and [the threat model's tests](../testbed/checks/threats.md#tests) |

## Inspecting, history and alarms

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P55 | `watch OUTPUT` shows what is in force at each device, and `why` the readings behind it. | inspecting.md | Compare with the equipment in a lull. | `run` basic; `rest` reasons |
| P56 | No measurement is lost if the historian, keepers, controllers or links fail for up to an hour. Gaps are left out, not guessed. | history.md | Meter energy yourself, and compare `report`. | `rest` energy; `control-room`; `history_and_alarms_come_through_failures` |
| P57 | A history file appears whole or not at all. | history.md | Kill the historian, and read every file. | `rest` energy |
| P58 | Each listed trouble that lasts raises an alarm, which stays until cleared and acknowledged, and is not cleared while its readings are missing. | history.md | Cause each. | `rest` alarms, gateway_and_pole_die, damaged_file; `control-room` |
| P59 | An acknowledgement is on disk before it is confirmed, and needs `operate`. | history.md | Acknowledge, and kill the historian. | `rest` alarms |

## SCADA

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P60 | A command is confirmed only when saved. A negative answer means that nothing changed. Ranges, `select` and `masters` are enforced. | scada.md | Compare a master's answers with `history`. | `control-room`; `rest` frames; `bad_commands_and_malformed_traffic_change_nothing_and_good_ones_are_saved_once` |
| P61 | A value is invalid if absent, stale, or dependent on what is not heard. Otherwise it is right. | scada.md | Silence a sensor, and poll. | `control-room` |
| P62 | A malformed frame closes its own connection and no other. | scada.md | Send some. | `rest` frames |

## Drivers and bad input

| | promise | where | how an outsider checks it | checked by |
| --- | --- | --- | --- | --- |
| P63 | A SunSpec setpoint goes with a reversion timer. Frozen registers are no new reading. A slow device never goes back. | drivers.md | Watch a simulated inverter's registers. | `on_model_123_no_request_leaves_a_computed_limit_without_a_timer`, `frozen_registers_are_no_readings_and_a_link_lost_in_mid_write_leaves_no_stale_limit`, `an_inverter_that_takes_one_write_a_second_skips_to_the_newest_value` |
| P64 | A wrong line on a gateway's socket gets an `error`, has no effect, and leaves the connection open. A time in the future is wrong. | driver-socket.md | Send some. | `run` basic |
| P65 | A slow client of the socket holds up nobody. | driver-socket.md | Stop reading on one connection. | `rest` slow_client |
| P66 | A fact out of range, or naming an unknown id, and a bad program or grid, are refused. | language.md, formats.md | Send some. | `run` basic |
| P67 | A damaged slice, state or store counts as absent. No disk, packet or input makes a node crash or hang. | operations.md, gateway.md, keepers.md, threat-model.md | No process ends unasked. | `run`, every schedule |
| P68 | The console listens only on loopback, and a login link works once. | console.md | Use it twice. | `rest` console |

## Bands, starts and other details

| | promise | checked by |
| --- | --- | --- |
| P69 | A reading that leaves a threshold is sent at once, and a sum's slack is dealt out again when a share is used up (calm.md). | `a_readings_firm_band_ends_at_a_threshold_a_rule_further_on`; P5. The slack only through P1. |
| P70 | A setpoint waits only for what it depends on (ARCHITECTURE). | `rest` orphans |
| P71 | A fact costs only the sites that use it (promises.md). Only changed slices are sent (keepers.md). | `a_fact_changes_only_the_slices_that_use_it` |
| P72 | A part that can reach no parent still serves what needs nothing from above (failover.md). P12 has it in part. | `rest` orphans |
| P73 | A state with the same name, key and columns is kept under a new program, clamped. Any other starts afresh, as does one that is not `kept` at a restart (language.md). | `a_new_program_keeps_a_state_of_the_same_name_and_columns_and_clamps_it` |
| P74 | Rates are integrated with no remainder dropped, and never add. A state stands still when a required reading is missing (language.md). | `a_rate_drops_no_remainders`, `each_command_replaces_the_last_and_all_but_a_rate_stand_still` |
| P75 | A gateway needs no fixed address, and may be behind a router (gateway.md). | `replies_follow_a_peer_to_its_new_address_but_not_a_replay` |
| P76 | A gateway applies a changed equipment list within a second, and keeps the old one if the file is wrong (gateway.md). | `a_changed_list_of_equipment_is_applied_and_one_with_a_mistake_is_not`, which does not time it |
| P77 | How long a start may take: 2 s, or 10 s if a host or contact is down (gateway.md). | `rest` starts, which allows P5's second beyond the 2 s |
| P78 | `--leave`: a dropped output is held at the value given, or stays at its fail-safe (keepers.md). P41 has only the refusal. | `an_output_is_dropped_only_as_the_operator_says_and_is_still_shown` |
| P79 | A fact or a revocation never waits for a shadow. A compile that dies or overruns does not end the controller (keepers.md). | `facts_and_revocations_are_saved_while_a_slow_shadow_compiles_and_status_shows_it`, `a_program_that_needs_too_much_memory_is_refused_and_no_controller_dies` |
| P80 | A rolling restart or upgrade costs no setpoint. `init` run again keeps keys, ports and first keepers. One process at a time has a data folder. A stuck control thread aborts in 15 s (operations.md). | P19 in `run` power; `a_second_run_adds_controllers_and_disturbs_nothing`, `two_nodes_cannot_share_a_data_folder`, `it_gives_up_only_once_the_turns_stop`. None of these changes the binary. |
| P81 | A lease that only a revoked host granted ends as soon as the gateway learns of the revocation (threat-model.md). | `what_a_revoked_host_asked_for_lapses_at_once_and_its_standby_takes_over` |
| P82 | Control and saves go on if the historian is slow, full or dead (history.md). | `control-room`, for one that is dead or paused |
| P83 | While there is a leader, a saved change is in force within 5 s at every device that it can reach, if only as its fail-safe (gateway.md). | `run`, every schedule, and above all absent; `bad-luck` saved |

## Overrides, schedules, keys and stores

`run --dispatch` gives overrides, stops and schedules throughout any schedule. Other short names are cases of `bad-luck`.

| | promise | checked by |
| --- | --- | --- |
| P84 | An override bounds computed values, the fail-safe and the equipment's own reversion. No deploy, rollback, restart, move, restore or new key lifts it. A stop holds every `limit` at 0 (overrides.md). | `run --dispatch`; `override_` |
| P85 | Only its owner lifts an override, or an administrator with `--force`. One that was lifted does not come back (overrides.md). | `run --dispatch`; `override_rules`, `override_rotated_` |
| P86 | An override or a lift is in force within 5 s where it can reach, and waits behind no deploy. With no leader, any keeper passes a stop on, and the next leader saves it (promises.md, overrides.md). | `run --dispatch`; `override_corners`, `override_unsaved` |
| P87 | A gateway offers only the saved row for the present second. After a start it computes nothing until it has every row that was saved (schedules.md). | `run --dispatch`; `schedule_` |
| P88 | A schedule's file is saved whole or not at all, arrives within 5 s, outlasts deploys and restores, and is followed with no keeper (schedules.md). | `run --dispatch`; `envelope_` |
| P89 | A board can make its own key. Any key is replaced with no restart and no fail-safe. `retire` does nothing while a node has an old key, unless it is forced (operations.md). | `run` keys |
| P90 | A retired key is refused for good. Its holder is cut off only until it has a new one, and what it rightly signed or sealed stays (operations.md, threat-model.md). | `run` keys; `override_rotated_` |
| P91 | What an earlier release stored opens whole, though the migration is cut off. Versions go on rising, and `kept` states stay (stored.md, CHANGELOG.md). | `run` upgraded; `upgrade_` |
| P92 | A backup has all that was saved before it. What is saved after a restore takes effect, no version falls, and no revocation is undone (keepers.md). | `restore_` |
| P93 | If the keepers die, a change has either not begun, or completes without them (keepers.md). | `activation_`; P18 in `run` seats, keys |
| P94 | Facts lie in layers. Patched rows of the grid outlast rollbacks. A deploy that would shelve a fact, or undo a rival's, must be confirmed (keepers.md). | `saving_`, `patch_` |

## Twins, and the control room

| | promise | checked by |
| --- | --- | --- |
| P95 | A value lacks an `optional` reading only if its own gateway failed, and that costs no other a fail-safe (promises.md). | `totals_`; "leaves out no sound reading" in `run` |
| P96 | No single host's failure delays news (failover.md). | `news_`; P6 in `run` |
| P97 | No output returns to a value on readings older than those that made it leave (failover.md). | `storm_`, `rising_`; P4 in `run` |
| P98 | Under a `take`, a rule that reads nothing live also bounds the fail-safe (language.md). | `tags` |
| P99 | A `hold` command that cannot be read back is sent at most once, or withheld with an alarm (gateway.md). | `writing_` |
| P100 | `probe` writes nothing, or puts back the limit that it found (drivers.md). | `reading_probe` |
| P101 | Each DNP3 status is true. Events are reported unasked, and are kept between a master's connections (scada.md). | `saving_dnp3`, `saving_tls` |
| P102 | Over TLS a master needs a certificate that is in `trust`, or a current one that an authority there has signed (scada.md). | `saving_tls` |

## Where the documents promise less than the brief

In each of these **the brief stands**. All are in [promises.md](../docs/promises.md).

| brief | the documents say |
| --- | --- |
| P1 | It assumes that "the links and boards suit the plan". It "can be missed": on harsh links, in deep scopes, under overload, and with slow equipment. On mesh radio it is not promised. |
| P1 | It yields to P4 for a write-only `hold` command that may have been sent already. |
| P2 | Only while the gateway runs and reaches the device, or the equipment has a timer. Some inverters go to full power, or keep the last setpoint. A clock that stands still can stretch a lease. |
| P2 | A `hold` output and a state have no lease and no fail-safe. With no leader, a gateway that has lost its disk may write nothing. |
| P3 | One keeper's disk at most may be old, empty or corrupt, which is the brief's "single crash". |
| P4 | A gateway with an old disk that reaches nobody can write one fail-safe out of order, or repeat a write-only command. |
| P5 | "Setpoints within 1 s of a change is a target ... It is not a promise". |
| P6 | Gateways have no standby, and nor has a pole whose gateways are wired. That failover finds a host is "not proved". |
| all | No key is stolen, and monotonic clocks agree within 0.1%. |
