# W11: `for 2 s` was true after 1.3 s

**How it showed.** One answer of a Modbus meter took 0.6 s, and the voltage rose at the end of that. The timer counted from the poll before.

**Cause.** A sample had one date, the earliest at which it can have been taken. That is the safe end for a lease, and the unsafe end for a timer.

**Fix.** A sample has a span, which ends when it reached the driver. Its age counts from the start, and its place in the past that timers see from the end. So the time that a timer counts runs from the latest that its first
reading can have been taken to the earliest that its last can. The socket's samples get the same, since their `taken` is read before the measurement. A sample that is too old when it arrives is no longer put in the past as a value, and
the time between one running out and the next arriving is a dip, as the present frames had it.

**Options.** The gateway could have stamped each sample as it took it from the drivers, with no new field. But a gateway that was held up would then have seen a gap in readings that had none.
Adding the longest poll to every timer would make all late, and still miss a longer pause. No frame has changed.

**Cost.** A timer on a Modbus device ends about a poll later than it did.

**Test.** `a_sample_ages_from_the_earliest_time_that_it_can_have_been_taken_and_has_held_only_since_the_latest` and `a_sample_arrives_no_earlier_than_a_value_that_changes_while_its_answer_is_held_up`.
