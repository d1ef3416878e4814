# The last changes to tests, reviewed

The rule is that of [the first review](test-changes.md): a test that is wrong is replaced by one as strict, and someone who did not write
the change checks it. This follows [the last review](test-changes-last-round-2.md), and covers each test, rig, judge, model and planted bug that was changed or deleted
between `a0f4b6d` and `8a4775e`. It was done by reading the differences. Nothing was built or run, but each planted bug was seen to apply.

## Put right after this review

| what was found | what was done |
| --- | --- |
| The test of the historian's backlog had passed only once its large gateway was changed for a small one, and its known issue had gone. | The large case is back as it was, as a known issue. |
| Two planted bugs no longer applied: `one-reading-jumps-twice` and `lost-time-is-not-noticed`. | Both were refitted, and the second also blinds the new rule. The reviewer has not seen the search find them. |
| A repeated serial answer could still be misread if a later one was slow. Two tests would have failed so at a stall of 90 ms. | It is a known issue, and in those tests the driver now listens for about a second. A set of refused reads that was dropped meanwhile is back. |
| The test of a gateway that is heard but late did not judge its first 6 s. | It does. What that hid on good links is a known issue. |
| A gateway that restarts with a revision half delivered needed to be counted by only one inverter. | Every inverter is judged. |
| No test had a real gateway between the driver that reports a command and the disk that keeps it. | `a_gateway_that_is_restarted_does_not_send_a_command_again` has. |
| Some bugs had left the README, or were given only as costs: a revoked administrator after a restore, a report that takes seconds, a rank that is run again, and late timers behind long links. | Each has a line and a test that is expected to fail. |
| The README left out a command that is repeated after a revocation, and one case of a half-delivered revision. | It names them. Neither has a test of its own that is expected to fail. |

## Weaker than before, for a reason

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| A gateway that is heard but late is done without after 10 s. Its test had allowed no value without it from second 12 to the end. | Its rule was taken back: one late gateway kept a whole scope in fail-safe for good. | **No, after those 10 s.** It is stricter before them. [promises.md](../docs/promises.md) says so. |
| A pole that wakes from a pause may serve at second 6, and not only after it | [Yes](bugs/n-pause-test-refused-an-instant-return.md): the pause ends then, and its links take no time. | Yes, but for that microsecond. |
| A meter that refuses one of its own reads has 3 answers repeated, not 10, and each comes 500 ms late. Those that ignore wider reads have late ones too. | They raced the machine. | **Not quite.** No plain test repeats a prompt answer of such a meter. The case that fails is the known issue. |

## Known issues that became plain tests

These have the limits, workload and seeds that they had.

| subject | tests |
| --- | --- |
| limits of size | `a_plan_that_could_not_be_replaced_is_refused`, `a_rollback_that_blinds_the_inspector_says_so` |
| previews | `a_deploy_needs_confirming_when_no_site_is_heard`, which asserts more |
| timers and commands | `a_timer_sees_every_sample_of_a_fast_sensor`, `a_command_is_not_given_again_behind_a_chain_of_three_timers` |
| failover and clocks | `control_goes_on_when_poles_restart_with_a_revision_half_delivered`, `a_pole_that_dies_behind_long_lossy_links_ends_no_lease`, `a_clock_that_loses_less_than_a_round_trip…` |

These changed as well.

| test | what changed | is it as strict? |
| --- | --- | --- |
| `an_answer_that_is_repeated_on_a_serial_line_is_never_taken…` | The device repeats its answer at any length, since reads are now widened. The test that it recovers is deleted. | Yes: the same 30 repeats, and no sample may be wrong. |
| `a_timer_on_200_readings_leaves_room_on_a_narrow_link` | The old one measured a stale frame, and assumed how often it went. | Yes: the same readings and 256 kbit/s, with every byte counted, and each host must still get whole pasts. |
| `no_value_lacks_a_living_gateway_however_long…` | The old one could never have passed, since another test gave the same answers and asked the opposite. Its answers have the new field. | Yes, for ten times as long. The simulator shows that sites set the field. |
| The two tests of a restart and a device that cannot be read back | The gateway's rig and the plant now stand in for the driver: they acknowledge a command at once, and keep back one that is marked as sent. | Yes, with the new tests of the real driver and of real processes. The search never draws such devices. |

## As strict, or stricter

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `history_and_alarms_come_through_failures` runs for 36 s again | The change that the last review objected to is undone. | Yes. |
| [The outside check](../testbed/checks/outside/README.md) has six more rows and four more schedules. A value that only a new revision rewrites is now a repeat. | It let those off. | Stricter. No row, limit or episode is gone. |
| Three known issues have more draws: T3 has 120 for 40, crowded poles 12 for 1, and a pole that falls silent again 100 for 30 | No. Their bugs have become rarer. | Stricter: the limits and the old draws are kept. |
| Four tests of the operator's commands pass `--yes` | Yes: they went unasked only through the bug in previews. | Yes, and one asserts the refusal too. |
| The keepers' bench lets controllers see only the revisions on slices | Yes: it hid a lost revocation. | Stricter. |
| A steady device is not believed at its first poll, and its change is dated by the poll before. The babbling devices flicker. | Yes: they rested on those bugs. | Yes. The babble's limits are the same. |
| A state whose declaration has changed follows the old program while that serves | Yes: it asserted the freeze. | Yes. The old program is still shut out once the new one has commanded. |
| `nothing_is_doubted_while_readings_are_seen_to_move` is replaced by its opposite | Yes: it asked for the wrong value. | Stricter. |
| The simulator's disk keeps old plans | It is a new file. | Yes. A crash loses what was not synced, and corruption loses all of it. |

The others follow a new name, field or form, or add cases.

## Known issues whose tests show less than they say

`known_issue_no_total_lacks_a_gateway_that_was_never_out_of_touch…` and `known_issue_a_value_does_not_come_back_after_one_from_an_answer_that_lacked…` give a gateway answers
that were written by hand, for causes that were found by reading. A fix in the controllers would not make them pass, and so must bring a test in the simulator.

## New tests that may be flaky

None is known to have failed. They are where to look first.

| test | why |
| --- | --- |
| `a_command_waits_behind_a_forwarder_whose_device_is_off` | Its command is lost if the forwarder's thread stalls for 200 ms before it hangs up. |
| `a_repeated_answer_misleads_no_meter_that_…` | They race the device's thread, with about a second to spare. Those with a meter that ignores reads wait out three timeouts of 5 s, within a limit of 40 s. |
| The simulator's tests of failover and harsh links, the tests of seeds, and the known issues that need one bad draw | They are deterministic, but any change to a packet or its timing can turn one. Run them all on the last commit. |
