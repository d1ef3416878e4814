# R4: Modbus commands were carried out long after their master gave up

**How it showed.** While the keepers were paused a master tried again and again, and went away. When they came back, its commands were saved, over 8 s late.

**Found by** a review.

**Cause.** A command's time began only when its turn came, and it could wait for that without limit: for the point's lock, in the socket behind another
command, and at the keeper, which knew of no deadline. The lock also let a later command go first.

**Fix.** In both protocols a command has one deadline, from its arrival. It is refused if that has passed, or if a later one has overtaken it. The deadline goes with the
change to the keeper, counted from the opening of the connection, so it needs no common clock. The keeper logs nothing whose time has run out.

That left a wide gap. A leader that has lost its majority goes on leading for 2 to 4 s. It logged every command that came in that time, and those
were committed whenever the others came back. On slow links a command that was logged just in time was also committed after its time, with no fault at all.
So the leader now holds a compiled command back, and logs a mark. It logs the command only when a majority has written the mark, and only if the time
that is left would do for two more such rounds. Otherwise the answer is that nothing has changed.

**Cost.** A command has `save_within_s` in all, where it had up to twice that. It takes three round trips between keepers, where it took two, and one more
entry of the log. No other change is compiled during the first of them. If a compile and those rounds take longer than its time, no command can be saved. The API has one more
header, `poletop-within-ms`. A Modbus connection has two threads.

**Test.** `a_command_that_has_waited_too_long_or_been_overtaken_is_refused`, `a_modbus_commands_time_runs_while_it_waits_behind_another_on_its_connection`,
`a_change_whose_time_runs_out_in_the_queue_or_in_the_compiler_is_never_saved`, `a_change_that_is_read_after_its_time_is_not_saved`,
`a_command_to_a_leader_that_has_lost_its_majority_never_takes_effect`, `a_command_whose_leader_loses_its_majority_while_it_is_compiled_never_takes_effect`
and `on_slow_links_a_command_is_saved_in_its_time_or_not_at_all`. `modbus_commands_are_carried_out_long_after` says OK.

**Open.** If the fault begins after the mark is written and before the command is committed, which is one round trip, the command can take effect late. The master is
told that its outcome is unknown, never that it was refused. The test is `known_issue_r04_a_command_is_never_late_though_the_majority_goes_as_it_is_logged`.

No fix is possible that keeps what was confirmed. Take a run in which the master is told "saved", and in which the leader and the outstation then die before any slice
has left. The other keepers must put the command in force, however long it takes them to have a leader. Now lose the last message before that confirmation. The master
is not told, but the keepers that are left have heard exactly the same, so they do the same. More messages only change which one is the last. Three designs were weighed:

- *A deadline in the entry, which each keeper enforces as it applies it.* A new leader cannot tell whether the old one had committed and confirmed the entry in time, so it would drop saved commands.
- *Withdrawing the command by its id.* The withdrawal needs a leader, and is logged behind the command, whose slices have gone out by then. To hold those until the outstation has
  spoken would make a saved command wait for ever on an outstation that has died.
- *Putting it in force at once, and undoing it unless a second entry follows.* The second entry has the same gap, and devices would act on changes that are then taken back.
