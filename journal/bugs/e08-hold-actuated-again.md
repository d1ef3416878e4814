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

**Limits.** When in doubt, two commands are taken for one. That is so if the rules withdraw a command just as an unrelated optional reading goes, and give it again just as that
returns. It is so too if they withdraw it and give it again while its own timer is counting afresh.

**Open.** Nothing follows a follower, or two could keep each other in doubt for ever. So behind a chain of three timers a command is given again, as one that may be in force. So is one that returns before a ramp has
reached its end, since that looks like an unrelated state. What is left to try is to carry the doubt through the circuit, cell by cell, so that each output knows whether it rests on any.
`known_issue_a_command_is_not_given_again_behind_a_chain_of_three_timers` is expected to fail.

**Open.** After its own gateway restarts, or it moves, a device that cannot be read back is sent the command once more. The gateway could save its last command, but it cannot tell
a sound disk from an old one. Take a disk that says "closed", and rules that say "close". If the disk is sound, a write is a duplicate. If it is from before an "open", the switch
stays open for good without one. The gateway sees the same in both cases, so one of promises 1 and 4 must give. What is left to try is to log each command with the keepers
before it is written, which would put them on the control path. `known_issue_a_gateway_that_restarts_does_not_give_a_command_again_to_a_device_that_cannot_be_read` is expected to fail.
