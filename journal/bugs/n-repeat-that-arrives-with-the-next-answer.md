# A repeated serial answer that arrived together with the next was taken for it

**How it showed.** A meter that refuses wider reads had its 230 V read as 230 kW. Its link had repeated the voltage, and the repeat and the power reached the driver in one read.
An adapter that gathers bytes can cause that, and so can a driver that is held up for a few milliseconds.

**Found by** a review, which was looking for races in the tests of [E12](e12-late-serial-answer.md).

**Cause.** Such a meter's poll is believed once it is shown that no answer is left over. But the Modbus library reads all that has come, takes the first frame, and throws the rest away
at its next request. So the answer that was left over is never seen.

**Fix.** The library is given one byte at a time, so whatever follows a frame stays in the port.
A tester showed that a stray byte after each answer then passed for a second answer. That now takes five bytes, and a 0 or 255 before an answer is skipped.
Another showed that any other stray byte then hid the answer to each write. So up to four bytes of any value are skipped before the unit's own number.

**Cost.** A system call for each byte on a serial line.

**Open.** A stray byte that equals the unit's number is taken for the start of its answer, which can then be lost. On real processes, with such a byte after every answer, the device was logged as lost 27 times in 28 s, and with another byte never.
Its limit stayed in control. `known_issue_a_stray_byte_that_equals_the_units_number_hides_no_answer_to_a_command` is expected to fail. No fix was tried. What is left to try is to look for the unit's number and the function together,
and to go by the checksum where the two are equal.

**Test.** `a_repeat_that_arrives_together_with_the_next_answer_misleads_no_meter`, `a_stray_byte_after_each_serial_answer_is_no_second_answer` and `a_stray_byte_of_any_value_hides_no_answer_to_a_command`.

**Later.** What was left open here is taken up in [W20](w20-surprises-on-a-serial-line.md).
