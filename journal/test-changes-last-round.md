# Changes to tests in the last round, reviewed

The rule is that of [the first review](test-changes.md): a test that is wrong is replaced by one as strict, and someone who did not write
the change checks it. This covers each test, rig and judge that was changed or deleted between `9b928a3` and `870bfe7`. It was done by reading the
differences. Five changes had gone further than their cause. They are tightened, and the tests of `verify`, the search, the simulator,
the gateway and the keeper passed afterwards, at the first try.

## Tightened

| change | was the old test wrong? | was the new one as strict? | now |
| --- | --- | --- | --- |
| `convergence` excuses a fail-safe behind a burst of lost packets | Yes: on harsh links it let any later miss pass. | Mostly stricter. But it also excused a device that never converged, and for any length of time if nothing more was sent on that link. The old judge failed that. | Only a device that did converge is excused. `no_loss_excuses_never_converging` fails without this. |
| `first_double_jump` lets a count be told twice if its state was missing in between | Yes: a jump that the disk does not take is now given up, and asked for again. | **No.** It excused the plain count too, which never waits for a disk. | Only the kept count is excused. |
| `a_kept_state_is_saved_before_its_jump_is_reported` | Yes: it demanded that an old row pass for good after 4 s of a full disk, which is the bug. | **Nearly.** It forbade only reporting the new row, and no longer looked at the gateway's own. | Both must be the old row, or missing, all the while. |
| The gateway's model lets through a write that only cancels a lease | Yes: nothing is actuated. | **No.** That write also skipped the check that revisions never fall. The rig had kept it. | It is checked. |
| The keepers' fault trials wait 12 s more before they must have settled | No. Only the new trials, which have no lull, need that. | **No**, though the first save has gained a limit. | The old trials have their old timing. |

## Changed though the test was right

`a_timer_ends_though_other_buses_oscillate`, which is new in this round, began to fail when other changes moved its timing. After one short spell just
before the lasting one, a timer of 2 s ended at 8.005 s, and the limit is 8. That case fails in five seeds of eight, so it had passed by luck.
**The system was not fixed, and the test's workload was changed:** its short spell now comes a second earlier, which is easier. That is
not what the rule asks for. The failure is not hidden, though. The old case, with its limit, runs over twelve seeds as
`known_issue_a_timer_that_has_just_been_reset_ends_within_a_second_of_its_time`. It should become a plain test again when the timer is mended.

*After this review the easier case was taken out again. The other two cases are as they were, and the failing one is unchanged and expected to fail.
The timer has since been mended, and that test is plain again. [The next review](test-changes-last-round-2.md) has the later changes.*

## Weaker than before, for a reason

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The rig exempts a fail-safe with no version from its order check. The plant and the black-box equipment ignore one of a lower revision. Two tests that expected no write expect that one. | Yes: writing nothing left a device with no fail-safe. | For numbered writes, yes. But **no judge sees that write come late**. A client of the socket must ignore it, as the plant does. A Modbus device cannot, and takes it until its own gateway reads it back. [gateway.md](../docs/gateway.md#permits) says so. *Since mended: the plant judges that write, and counts those that an old disk makes late.* |
| The plant drops a `hold` command that may be in force, if the device has that value | It is a new case. | `duplicate` is stricter, since it now judges `hold` outputs. But the plant stands for equipment that can be read back. One with `read_back = false` is written again after a restart, and no run shows that. *Since mended: the plant has such devices too, and a known issue shows the repeat.* |
| `duplicate` lets an equal `hold` command follow an answer with no value, and gateways now trace such an answer even if it lacked optional readings | The judge is unchanged, but is shown more. | **It cannot see a command that is repeated when an optional reading comes back.** Only examples hold that, such as `a_command_is_not_given_again_when_an_optional_reading_comes_back`, which reads the gateways' traces. Before this round it judged no repeat of a `hold` at all. *Since mended: it judges that from the traces.* |
| The runner sends its first deploy up to three times, if the outcome is unknown | It is set-up, on a busy machine. | It is more patient with a slow start. The id is the same, a refusal is not repeated, and no later request is. A run does not say that it needed a second try. *It now says so.* |
| The energy in `history_and_alarms_come_through_failures` | Yes: it supposed that a dead gateway's inverters produced what their neighbours did. | In part. The energy offered is held to 0.5%, and the energy lost may be 1% too high where it was 5%. But produced and lost may each be too low by the whole gap, which is more than before. The history cannot know that split. *Behind every other gateway, each is now held to 1%.* |
| Ages are true again a lease after a clock has lost time, not at once | Yes: at once is what let old frames look fresh. | It waits longer, and a new test holds what happens meanwhile. |

*After this review the first two were made strict again. The plant records an unnumbered fail-safe that comes late with its version of 0, so that `order` fails. Only a
lower revision from an old disk is excused, and that is counted, printed, and shown by a known issue. A scenario's devices can now be ones that cannot be read back, and
`known_issue_a_restart_repeats_no_command_to_a_device_that_cannot_be_read` has `duplicate` fail on them.*

## As strict, or stricter

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| The search tells a *relapse* apart, and the tests of seeds do not fail on one | The old judge let all relapses pass. | Stricter: `poletop search` fails on them, and the excuses for deep scopes and lost boot records are gone. But **green tests do not mean that promise 1 holds on harsh links**: two `known_issue_t03` tests show that it does not. No test requires a run of the seeds from 20,000,000 to pass. |
| Tests accept the exit status 3 | No: the status is new. | The same. Those runs gave 0 before, and a broken promise or an error still gives 1. A void run passes, as it did. |
| `a_standby_that_is_dropped_and_restored_serves_again` takes the last write of the whole record | Yes: it panicked if the lease never lapsed, which is the best outcome. | Yes. A lapse that is not mended by second 11 still fails. |
| The simulator's tests have standard links to devices | Yes: perfect ones flattered it. | Stricter. Four tests keep their old links. Three have a known issue beside them; `a_pole_that_is_cut_off_while_packets_are_held_back` has none. |
| `slowest_reaction` allows 0.4 s at most for a reading to count | Yes: its allowance grew with time. | Stricter. |
| `convergence` judges states all through each lull, and divides a lull where links get worse | Yes | Stricter. |
| The plant records a former gateway's lapse, lets a gateway reach an area that it moves to, and tells gateways of its backlog | Yes | The first is stricter. The others change the workload to be more like the field. |
| The model `restarts.rs` and the planted bug `boot-number-from-the-disk-alone` are deleted | Their rule is gone, with the boot record. | Yes. `models/permits.rs` tries every order of a move and a restart with any disk, and must catch five planted flaws. It takes the keepers' log to be right. |
| The tests of boot records in the gateway, the controller, the daemon and the record | Their rule is gone. | Each has a test of permits in its place, or nothing is left to test. The rig still fails a version that does not rise. A start now needs a leader, so no test asks for one without. |
| The thief's test asks for a permit number within 100 entries, not the boot number 2 | Its rule is gone. | Less exact, but any leap fails. |
| A change that meets a full disk is `Unknown` | Yes: it may be on the disk. | Yes. A later one must still be refused, and neither may take effect. |
| The keepers' history may skip a revision at a revocation | It is a new case. | Yes, and each record must name the one before. |
| The test that keepers tell each other of their copying is deleted | Its rule is gone. | Yes. New tests hold that no id is applied twice, whatever an archive lacks. |
| A gateway is sent only the revocations that it lacks | Its rule is gone. | Stricter: it checks names, and that all are sent if it goes on asking. |
| The reversion timer is 1 or 2 s, not 3 | Yes: 3 s outlasts the lease. | Yes. |
| Long messages are fetched by their receiver; damaged assignments are sent a tick apart | The protocol has changed. | Yes. The second asserts that none was dropped unread. |
| The IEC 104 master hears its replies 0.25 s late | Yes: its library misses quick ones. | Yes. No assertion changed. |
| A first deploy gives `--leave`; an undeliverable slice is spread over 60 gateways | Each set-up met a new refusal first. | Yes. |
| `without_traces_convergence_is_judged_and_the_rest_is_called_unchecked` no longer needs `stale` to be unchecked after all controllers die for 1 s | Yes: whether a lease outlasts that depends on its phase. The old code is reported to lapse too if the kill comes 0.2 s later. That was not measured again here. | Yes, for what it is about. The exact words are still required, of a run with no fault, and the run with faults is the same and must keep every promise. |
| A waiting gateway must check in 4 times, not 5, and a strained one at most twice, not 3 times | The first number is only the control. | The limit is stricter, and so is the contrast. |
| A holder that has just started writes the fail-safe before it lets go; a move no longer warns of a lost state; the fail-safe with no version is a lapse on the socket | The first expected a bug. The other two rules are gone. | Yes. `a_kept_state_outlasts_a_move_to_another_gateway` takes the warning's place. |
| Three known issues of states became plain tests | Their bugs are fixed, in part. | Yes, and what is left of each has a known issue of its own. |
| The figures in the tests of the compiler's pace are doubled | They follow its limits, which were doubled. | The same. |
| The fuzzer of slices also runs circuits with cycles; a stamp from the future has no date | The rules are stronger. | Stricter. |

The others follow a new name or type, or add cases.

## New tests that may be flaky

This review saw none of these fail. They are where to look first.

| test | why |
| --- | --- |
| `an_old_id_is_not_applied_again_by_a_leader_whose_archive_is_lost_or_damaged` | It supposes that the same keeper wins a real election twice. *Since mended: it goes on until that keeper has led.* |
| `clients_leave_a_keeper_that_is_cut_off_and_with_no_other_its_answers_say_so` | It takes the keeper that answered for the leader, and unwraps reads during an election. *Since mended: it checks who leads, and asks again.* |
| `each_command_is_sent_once_though_it_equals_the_last` | A stall that outlasts the driver's timeout makes it send the pulse again, rightly. *Since mended: the timeout is minutes.* |
| `a_late_answer_on_a_serial_line_is_not_taken_for_another_reading` | A busy machine makes its late answers later than it means. *The test is unchanged, but the driver now puts a unit back in step before it believes it.* |
| `no_change_is_called_saved_on_the_word_of_a_stolen_board` | The reverse: with 2 s of patience, a slow machine passes it without trying the thief. *Since mended: the thief must have been asked.* |
| The `known_issue_t03`, `known_issue_t07` and `known_issue_c16` tests | They are deterministic, but need one bad draw in 30 to 80. Any change of timing may lose it, with nothing fixed. |
