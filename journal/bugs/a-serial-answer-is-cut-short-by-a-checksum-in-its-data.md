# A serial answer is cut short by a checksum in its data

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 2.

**How it showed.** With no fault, a model 704 inverter on a serial line that was capped at 4.5465 kW was lost at each poll, listed as `TOO SLOW`, and at its fail-safe for 37% of the time. A cap of 4.546 kW was served.

**Cause.** `answer_at_the_end` (`crates/edge/drivers/src/modbus/framing.rs`) tries every start after each byte, and for a read accepts any function. So eight bytes of data that begin with the unit and end in their checksum are taken before the real answer is whole.

**Fix.** Once an answer has begun with the right unit, function and count of bytes, nothing inside it is taken for another answer, or for an echo, until it is whole.

**Cost.** The stump of an answer can hide a refusal that follows it at once, which costs one timeout. The Rust test is `data_that_looks_like_an_answer_does_not_end_the_real_one`.

**Test.** The story `a_serial_answer_is_cut_short_by_a_checksum_in_its_data`, in `testbed/checks/bugs/tests/equipment`.
