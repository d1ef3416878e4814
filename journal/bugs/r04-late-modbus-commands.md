# R4: Modbus commands were carried out long after their master gave up

**How it showed.** While the keepers were paused a master tried again and again, and went away. When they came back, its commands were saved, over 8 s late.

**Found by** a review.

**Cause.** A command's time began only when its turn came, and it could wait for that without limit: for the point's lock, in the socket behind another
command, and at the keeper, which knew of no deadline. The lock also let a later command go first.

**Fix.** In both protocols a command has one deadline, from its arrival. It is refused if that has passed, or if a later one has overtaken it. The deadline goes with the
change to the keeper, counted from the opening of the connection, so it needs no common clock. The keeper logs nothing whose time has run out.

One case is left, and no design can end it. If the leader has logged the change and then loses its majority, the next leader may find it in the log and cannot know whether
it was confirmed, so it must keep it. The master is then told that the outcome is unknown.

**Cost.** A command has `save_within_s` in all, where it had up to twice that. If one compile takes longer, no command can be saved. The API has one more
header, `poletop-within-ms`. A Modbus connection has two threads.

**Test.** `a_command_that_has_waited_too_long_or_been_overtaken_is_refused`, `a_modbus_commands_time_runs_while_it_waits_behind_another_on_its_connection`,
`a_change_whose_time_runs_out_in_the_queue_or_in_the_compiler_is_never_saved` and `a_change_that_is_read_after_its_time_is_not_saved`.
`modbus_commands_are_carried_out_long_after` says OK.
