# DNP3 confirms another integer than it was sent

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A master sent 26060701 and 26060703 as 32-bit integers, within the point's range. Both got status 0, and the fact had 26060700 and 26060704.

**Cause,** by reading. `meaning` (`crates/control/scada/src/dnp3/controls.rs`) casts each value to `f32`, as `Order` has it, before `as_saved` looks for lost digits. So integers over 2^24, and doubles of over seven digits, are changed.

**Open.**

**Test.** The story `dnp3_confirms_another_integer_than_it_was_sent`, in `testbed/checks/bugs/tests/equipment`.
