# E12: a late Modbus RTU answer was taken for the next

**How it showed.** A meter took 400 ms over its power, once. Its 300 W was read as 300 V, and reached a setpoint.

**Found by** a review.

**Cause.** An RTU answer does not say which address it is for, and the driver asked again 50 ms after a timeout.

**Fix.** The line remembers, for each unit, the questions that got no answer. The first answer after them is thrown away. The unit
is then not read for half as long again as that took, for each question still open and 2 s at most, and the port is emptied.
Writes go on meanwhile, since their answers repeat their address.

**Cost.** One lost frame on a serial line now costs about a second of readings, and not 0.35 s. That is worked out, and was not
measured. A unit that queues questions, and is much later with the second than with the first, can still be misread.

**Test.** `a_late_answer_on_a_serial_line_is_not_taken_for_another_reading`. The first case now passes.

**Since.** A tester measured about 1 s of fail-safe for each lost frame. An answer is now doubted only if it has the length of one
that was missed, which an inverter's next one seldom has, and the unit is read again as soon as the doubt ends. A register map
whose reads are all of one length still loses about a second of readings, and so may fail safe.

A tester then found that one answer too many, as from a question of the gateway's last start, shifted every later answer for good: a meter's 300 W was 300 V
for as long as it ran. No timeout ever came to end that. Now a unit on a new port, or one that has been doubted, is first asked a read of another length, and is believed only
once it has answered or refused that. This costs one request. A unit that ignores such reads is read without them after three tries, some 2 s later, and has only that wait to guard it.
The test is `an_answer_on_a_serial_line_to_the_gateways_last_start_is_not_taken_for_a_reading`.

A link that delivers one answer twice shifted the rest in the same way, so a unit whose reads are alike is now asked such a read every second. One that ignores them is
asked only once more after each lost answer, which adds a timeout to the readings that it loses.

That still let a repeated answer be misread until the next such read, and for good by a unit that ignores them. A tester also found that the extra read of each second made a slow meter's
readings too old. Now the second of two reads that are alike asks for two registers more, so a repeat always meets a question that it does not fit, and no request is added. A unit that refuses the wider read gets
one at the end of each poll instead, which an answer too many would not fit. One that ignores it is believed only once no answer too many has followed its poll, which takes 100 ms or twice its usual time. A slow unit of those kinds can therefore fail safe.
The tests are `an_answer_that_is_repeated_on_a_serial_line_is_never_taken_for_another_reading`, the two named `a_repeated_answer_misleads_no_meter_that_...`, and `reads_that_are_alike_cost_no_further_request`.

The first form of this fix put a read between every two, which was too slow for the example's meter, and asked for coils for ever. A tester found both: `coils_are_read_on_a_serial_line`.

**Open.** A review showed that listening is not sure: `known_issue_a_repeated_answer_and_then_a_slow_one_mislead_no_meter_that_ignores_wider_reads`. Such a unit answers no question that could be told from its
readings, so only time can show that no answer is left, and no time is sure to be enough. Listening for the whole timeout after each poll would make every such unit's readings too old, and would still miss a later answer.

**Later.** What was left open here is taken up in [W20](w20-surprises-on-a-serial-line.md).
