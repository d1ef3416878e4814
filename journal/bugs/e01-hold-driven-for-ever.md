# E1: a `hold` output was driven for ever

**How it showed.** A rule closed a switch once and then said nothing. Somebody opened it, and the gateway closed it again, even
after the output was dropped and with no controller alive.

**Found by** a review.

**Cause.** A `hold` write had no end, so the drivers kept the device at its value as they do for a lease.

**Fix.** The write says until when the rules ask for it, and fresh answers renew that. Past that time no driver sends it. A Modbus
driver puts a device right only once it has differed for 2 s, so that the answer which still asks rests on readings from after the
change.

**Cost.** A `hold` output that is disturbed while the rules ask for it is put right after 2 s, and not at the next poll. A command
is lost if its device is away for as long as it is given, and its status says so.

**Test.** `holds.rs` in the drivers' tests, and
`a_command_to_a_hold_output_is_sent_only_while_the_rules_give_it_and_is_never_renewed`. The first case now passes.

**Since.** A tester found that a command could still be sent for up to 2 s after the rules had withdrawn it. The driver is now
told at once, as it is when the output is dropped or its host revoked. So a command that is shorter than a slow device's write gap
can be lost. The test is `the_driver_is_told_at_once_when_a_command_is_given_no_more`.
