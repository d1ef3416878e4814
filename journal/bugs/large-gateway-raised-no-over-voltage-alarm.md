# A large gateway's over-voltage raised no alarm, and grave alarms had a low priority

**Found by** testers (models) who wrote none of the code. Row C8 of the list of d9c0dde5.

**How it showed.** Beside 1,100 inverters, a bus at 1.12 per unit raised nothing. Lost changes, and an inverter that ignored the stop, were alarms of `low` priority.

**Cause.** A gateway bounds the inputs that no program reads, so that a client cannot fill its memory. Those that a program does read counted towards that bound. Every alarm of a keeper's had one priority, and so had every disobedient device.

**Fix.** Only unread inputs count. Powers have more room, which grows with the gateway's outputs, and voltages more again, so that neither junk nor powers crowd them out. A loss is `high`, and so is a device that runs under a limit of 0.

**Test.** `inputs_that_no_program_reads_are_bounded_and_crowd_out_none_that_one_does`, `a_loss_and_an_inverter_that_will_not_stop_are_grave`, and the story `a_gateway_with_1024_inputs_raises_no_over_voltage_alarm`.

**Cost.** A gateway may keep 3,072 unread inputs, and two more for each output, where it kept 1,024.
