# The stop was confirmed by a logger that had lost its inverter

**How it showed.** A logger lost its inverter while that made nothing, and went on answering and keeping what it was written. `status` said that its registers stood still, and yet `poletop stop` exited with 0.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Frozen registers gave the rules no reading, but still served as evidence.

**Fix.** A device that has signs of life is *seen* only once those have moved since the write arrived. Until then it is *unknown*. It was at first called *acknowledged*, for which a command does not wait, so the stop exited with 4 for healthy inverters that measure once a second. A second tester (a model) found that. To ask only that it is not frozen now was weighed: a slow device would then confirm and unconfirm by turns.

**Cost.** A confirmation waits for one more poll, or for the device's next measurement. The command waits as long for a frozen device as for a silent one.

**Tests.** `a_logger_whose_registers_stand_still_confirms_no_stop_until_they_move`, and the story `stop_is_confirmed_by_a_logger_that_has_lost_its_inverter`.
