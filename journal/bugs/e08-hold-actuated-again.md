# E8: a `hold` output was actuated again after a failover or an outage

**How it showed.** The rules asked for 3 from start to end. After controllers failed and came back, the device was sent 3 again, under a
new version. `verify` did not see it, because `duplicate` let off every `hold` output (T4).

**Found by** the outside check, and a review.

**Cause.** The gateway took any answer without a value for the end of the command, even one that only lacked readings. A new revision,
a late answer and a restart each began a command too.

**Fix.** `gateway/src/asking.rs` says when a command begins and ends. It ends only when the rules give another value, or answer `hold` while
lacking no more gateways than when they last asked. It begins or ends only on readings that are all younger than the last change. After a
start, or a deploy that restores the output, the write says that it may be in force already, and the device decides.
`duplicate` now allows an equal write only after a traced `hold`, which `phantom` judges against the reference.

**Cost.** A second change of a `hold` output waits for readings from after the first: usually one round, and 2 s at most. On the socket the first
command after a start has `"new": false`. Traces have one more entry for each command that ends. If a gateway is lost for good, a command
that was given before then does not end by `hold` until the rules have given a value without it.

**Test.** `rules/holds.rs` in the gateway, and `an_output_that_is_declared_hold_is_not_set_again_unless_the_rules_have_let_it_go` in `verify`.
Both first cases now pass.

**Since.** A tester found that a dead gateway elsewhere in the scope kept a command from ever ending, so that the next one was
swallowed. The plan now says whether a `hold` output could depend on an optional input, and only then do missing gateways count.
That changes the format of slices. The test is
`a_dead_gateway_keeps_no_command_from_ending_unless_the_output_reads_an_optional_input`.

The tester also found that a timer which starts again, or an optional reading that is missing for a while, makes the rules answer `hold`, and so
ended the command. The first command after a start now stays one that may be in force. So does an equal command after one that ended in doubt.
A device that cannot be read back is still sent those again. The test is `if_a_fault_may_have_ended_a_command_the_device_decides_on_the_same_value`.

The tester then showed that an optional reading which was missing for a moment, as while its gateway restarted, still ended the command,
which was written again under a new version. Frames counted missing gateways, and not missing readings. They now count both: each site counts
the optional readings that its gateways have not given, by lane so that none is counted twice. A `hold` that lacks more of either than the last
value did ends nothing yet. If the value returns while just as much is lacking, the lack was not the reason, and it is a new command. So a
sensor that dies for good swallows none. That first `hold` is traced, so `duplicate` allows for it and `phantom` judges it.

This changes the protocol: a frame has one more byte, and one for each lane while optional readings are missing. The time to count them was
not measured. The tests are `a_command_is_not_given_again_when_an_optional_reading_comes_back` in the simulator, and
`an_optional_reading_that_goes_and_comes_back_ends_no_command` and `an_optional_reading_that_is_lost_for_good_swallows_no_command` in the gateway.
Both of the tester's cases now give one write.

Counts did not say which readings were missing. If one came back in the very answer in which another went, the command was given again. Frames now *name* what
they lack (`protocol/src/unread.rs`), and only what a `hold` output could depend on. An answer with no value ends nothing if it lacks anything that the last value did not. A name is
a hash of up to six bytes. More than 32 in a lane go as one digest, so that any change among them counts as a new lack. Programs with no such output now send nothing.
The tests are `a_command_is_not_given_again_when_one_optional_reading_goes_as_another_returns` in the simulator, and
`an_optional_reading_that_goes_just_as_others_return_ends_no_command` in the gateway.

`duplicate` could not see such a repeat, since any traced `hold` excused it, and the plant's devices are read back. It now follows the gateways' traces, and fails a
command that is given again if each `hold` before it lacked an optional reading that both commands had. The test is
`a_command_that_is_given_again_when_an_optional_reading_comes_back_is_a_duplicate`.

A tester then showed that a command was repeated when its timer started afresh: after a quick restart of the timer's gateway, a deploy that changed its time, or an outage. A state that
has started afresh is now named in frames as a missing reading is, until the rules tell it to jump or stand still, or it reaches the end of its range. So is a timer that had ended, and
starts again for any reason but a dip that was seen. The test is `a_command_is_not_given_again_when_its_timer_starts_afresh`.

At first any such state of the scope explained a gap, even if the value came back while it was still in doubt. So an unrelated timer swallowed a command. Now only one that has ceased to be in doubt does.
And a timer or a state that is made to jump by such an absence is named too, as its follower: `a_command_is_not_given_again_when_a_timer_or_a_state_follows_one_that_starts_afresh`.

**Chains of any depth.** Nothing followed a follower, or two could have kept each other in doubt for ever. So behind three timers a command was given again. So was one that returned before a ramp had reached its end, since that
looked like an unrelated state. `gateway/src/doubt.rs` now has one rule for all states. A follower may follow any other, and says how many steps it is from a cause. Once no cause is left those counts rise, and at 16 it lets go.
A follower that moves just as something comes back is afresh in its turn, and stays so until it rests or ends. Frames say which cells could depend on a ramp that is afresh, so only such a ramp explains a gap while it is still on its way.
A state has a new name for each fault, since a ramp may never have got over the last.

That changes the protocol, and adds a byte to each frame. Followers send up to 16 more frames as they let go, which takes a few seconds. The tests are `a_command_is_not_given_again_behind_a_chain_of_three_timers`,
`a_command_is_not_given_again_behind_any_chain_of_states`, `a_command_is_not_given_again_when_it_returns_before_its_ramp_has_ended` and `a_ramp_that_an_output_cannot_depend_on_swallows_none_of_its_commands`.

A tester found two more ways. If a gateway restarted too quickly to be given up, its optional reading was missing only in a timer's past, and that passed for a real dip. Frames now name such a gap too, and a timer that starts again
on an answer with any new name is afresh: `a_command_is_not_given_again_when_only_a_timers_past_lacks_an_optional_reading`. And a `kept` ramp came back from the disk without its last minute, and in no doubt. It is now afresh for that minute,
or until it rests: `a_command_is_not_given_again_when_a_kept_ramp_goes_back_to_its_last_saved_row`.

**A ramp that could not be the reason.** A tester's meter of running hours swallowed a command after a restart, though the rules had withdrawn it because the voltage was normal. Any ramp in doubt that the output could depend on explained a gap. Now a rule that needs a row of an empty cell, which
no such ramp could fill, depends on no ramp (`engine/src/dependents.rs`). An answer with no value ends the command if it lacks only ramps, and would have had none whatever their rows. The cost is one more walk of the circuit in each pass, while a ramp is in doubt.
The test is `a_command_that_ends_while_its_ramp_is_in_doubt_is_given_anew`.

**Open.** When in doubt, two commands are taken for one. [An unrelated reading](an-unrelated-reading-swallowed-a-command.md) no longer causes that. It is so if the rules withdraw one and give it again while its own timer is counting afresh, or by a comparison with a ramp that has yet to rest after a fault. For a `kept` ramp whose gateway has crashed, that lasts a minute.
To tell the two cases apart, one would have to run the rules on the row that the state would have had, and the fault has destroyed just that. So one of promises 1 and 4 must give, and a second actuation is the worse.
`known_issue_a_command_that_ends_by_a_comparison_with_a_ramp_in_doubt_is_given_anew` is expected to fail.

A command ends if the rules go on giving it at first, and withdraw it only later, because a state has counted how long the fault has lasted. That is the program's own decision.

**Restarts and moves.** After its own gateway restarted, or it moved, a device that cannot be read back was sent the command once more. A record on the gateway's disk alone would not do. Take a disk that says
"closed", and rules that say "close". If the disk is from before an "open", the switch would stay open for good. So the record has a second home. The driver says when such a command goes out, and what became of it.
The gateway saves that (`gateway/src/sent.rs`), and tells the keepers in a signed request for a permit. Every permit has what they know, and the newer record counts. A holder tells them before its device is freed.
A command that the driver never sent is not recorded, and so is still sent after a restart.

At first the driver was not told of a recalled command at all, so a tester's replacement switch never got it. The driver is now given it, with a digest of the address and register that it went to, and keeps it back only from that same write-only place. After a move it is kept back from any
write-only output, since another gateway may know the same switch by another address. The test is `a_command_from_an_earlier_start_goes_only_to_equipment_that_has_not_had_it`.

That changes the protocol, the gateway's file and the keepers' log. Older files are still read, but an older build cannot read the new ones. Each change to such a command costs a write or two to the gateway's disk, and two entries in the
keepers' log, at most once a second for each gateway. Devices that are read back, and clients of the socket, cost nothing. Revoking a gateway makes the keepers forget what it said, since it may have been a thief, so its devices are then sent their commands again. A gateway that has gained a device says the command anew, so revoking the old one does no harm then.
The tests are `a_gateway_that_restarts_does_not_give_a_command_again_to_a_device_that_cannot_be_read` and the four after it in the gateway, `what_a_device_was_sent_is_taken_from_its_writer_alone_and_goes_with_it` in the keeper, and in the simulator
`a_restart_repeats_no_command_to_a_device_that_cannot_be_read` and the two after it. On real processes it is `a_gateway_that_is_restarted_does_not_send_a_command_again`.

**Open.** A record can still be lost: if the gateway crashes in the milliseconds between sending a command and syncing it, or if its disk is lost or full and the keepers have not yet heard, which takes about a second if they have a leader.
The command is then sent again, or the one before it is taken to be in force. No fix is possible. A device that cannot be read back does not say whether it got a request, and no record can be made in the same instant as the request.
The same holds once at an upgrade from `poletop/4`, which kept no such record. A tester showed that, and [operations.md](../../docs/stored.md) now says so.
Recording first would only turn each such repeat into a command that is never sent, and would stop all commands while a disk is full or the keepers are away.
`known_issue_a_command_that_neither_the_disk_nor_the_keepers_have_is_not_given_again` is expected to fail.
The record is lost too if the gateway is revoked and replaced, since the keepers forget what a possible thief has said.
`known_issue_a_command_is_not_given_again_when_its_gateway_is_revoked_and_replaced` shows that the new gateway is not told of the command, and is expected to fail. No fix is possible.
In one run an honest gateway closes a switch, says so, and is revoked. In another a thief with its key says the same, and leaves the switch open or opens it afterwards. The keepers' logs are equal, and the switch cannot be asked. The new gateway must send nothing in the first run, and
must send the command in the second, or the thief's work would outlast the revocation for as long as the rules ask for that value. Only the administrator knows which it was, and can already act on it: a gateway that is merely broken is replaced by a deploy and `poletop release`, which keep the record, as the first half of that test shows.

**Open.** A command that ends and begins again while its gateway is down or cut off is taken for one, as a tester showed. Before commands were saved, a restart sent it, but only because it sent every command again. The gateway hears just what it would
if the command had gone on. A host could tell it only if hosts remembered, and they do not, which is what makes a failover safe. Nor would that be enough, since the outage may be of the hosts, or of the readings, and then nobody ran the rules.
No fix is possible for an output that could depend on a reading of its own gateway, as the test's does. If that reading is required, the hosts could say nothing while it was away. If it is optional, take two runs in which the other voltages fall and rise again. In one the gateway's own stayed high meanwhile, so that only the fault
made the rules withdraw the command, and in the other it did not. The hosts heard the same in both, and so does the gateway if the outage goes on for 3.3 s more. Sending the command is a second actuation in the first run. That leaves an output which reads only other gateways, whose host lives through the whole outage under one plan.
That host could keep the gateway's rule for ends and beginnings, and say in its answers when it last saw one. This has not been tried. It needs a new field in frames, and would make a second actuation rest on a host's memory, to send a device the value that it was last sent.
`known_issue_a_command_that_ends_and_begins_again_while_its_gateway_is_away_is_given_anew` is expected to fail.

**Later.** [W21](w21-hold-command-sent-twice.md) has since fixed the commands that a crash, a lost disk or a revocation sent twice.

What was left open here was taken up by [sure commands](../sure-commands.md), which also renamed its tests.
