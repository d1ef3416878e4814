# A `hold` output stayed unwritten after its client had reconnected

**How it showed.** A switch had had its command, and the rules now left it alone. After its client restarted it was shown as unwritten, with an alarm that never cleared.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only a write set the status, and a command that has ended is not written.

**Fix.** An offer sets the status of such an output too: written if its last command had been sent, and otherwise that it ended unsent, as for Modbus.

**Test.** `an_output_that_has_had_its_last_command_is_written_again_once_its_client_is_back`, and the story `hold_output_stays_unwritten_after_its_client_restarts`.
