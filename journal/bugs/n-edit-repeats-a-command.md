# Editing a device's entry just after a command sent a write-only switch that command again

**How it showed.** With `write_gap_ms = 5000`, a switch acknowledged a command. A second later its entry was given a `timeout_ms`, and it was commanded again.

**Found by** a tester.

**Cause.** An edit ends the device's task and starts another. Only the old task knew of a command that was on its way, or that had been acknowledged within the gap.

**Fix.** The drivers' shared record has each such command from just before it goes, and the new task goes by that.

**Cost.** If the edit comes while the command is on its way, its status says that the outcome is unknown.

**Test.** `a_command_that_has_only_just_gone_is_not_sent_again_when_its_entry_changes`. The tester's case now passes.
