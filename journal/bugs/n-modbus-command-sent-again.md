# The Modbus driver sent a `hold` command twice after a lost answer, and for ever after "acknowledge"

**How it showed.** A switch's connection dropped just after a command had arrived, and the command was sent again 50 ms later. Another switch answered with
exception 5, which means that it has accepted a slow command, and was sent it 50 times in 10 s.

**Found by** a tester.

**Cause.** A write with no answer was forgotten, so a register that did not show it *yet* was believed. Every exception but "busy" was taken to mean that nothing had been done.

**Fix.** Exception 5 is an acknowledgement. Only exceptions 1, 2, 3 and 6 show that nothing was done. After any other failure the command is in doubt: it is sent again only if
the device does not show it 2 s later, and never if it cannot be read back. Such a command is therefore sent only to a device that has just answered.

**Cost.** A command that was really lost is repeated after 2 s, not at once. If it cannot be read back it is not repeated at all, and its status says that the outcome is unknown.
No driver can do better, since a lost request and a lost answer look the same.

**Test.** `a_command_that_was_carried_out_is_not_sent_again_whatever_the_answer` and the two after it, in the drivers. The first cases now pass.

**What the first fix missed.** A tester found that the doubt was forgotten when the device's entry changed, that 2 s was too little after exception 5, and that no command reached
a device which takes no read, or passed a bridge that once had no path. The doubt is now kept with the write, and lasts 30 s after exception 5. The last three tests of `holds.rs` show those.
That mend took a new connection for a sign of life, and another tester lost a command to a switch that was off behind its bridge: `a_command_waits_for_a_device_that_is_away_though_it_has_nothing_to_read`.
A device that ignores every read cannot be told from one that is off. So it is shown as unreachable, and is sent no `hold` command, which is a further cost.
