# A command to a write-only switch was lost, in two ways, while the driver asked whether the switch was there

**How it showed.** A switch answered in 0.3 s, and had `write_gap_ms = 1000`. The rules gave 1, and 1.1 s later 0. The switch kept 1 for good, and `why` showed no trouble.
And behind a bridge that closes idle connections, a command that began while its switch was off never arrived.

**Found by** a tester.

**Cause.** A command that cannot be read back goes only to a device that has just answered, so the driver first asks it something. It then went on with the command that it had read before
asking, and noted that one's arrival against the newer. And it took the end of a connection that had been closed long before for the device's hanging up, which counts as an answer.

**Fix.** The command is read again after the question, and an arrival counts only for its own version. A hang-up counts only on a connection that was opened for the question,
and only if another, on which nothing is asked, stays open for longer. A forwarder whose device is off hangs up on both.

Another tester found that a switch which refuses the question and then hangs up got no command at all. So after a refusal the command goes on a new connection: `a_command_reaches_a_device_that_hangs_up_after_refusing_a_read`.

**Cost.** A device that hangs up on reads is asked twice, and gets each command some 200 ms later.

**Test.** `a_command_that_is_replaced_while_its_device_is_asked_for_is_not_sent`, `a_connection_that_has_ended_is_no_sign_that_a_device_is_there` and `a_command_waits_behind_a_forwarder_whose_device_is_off`. The tester's cases now pass.
