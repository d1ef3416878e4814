# DNP3 confirms another integer than it was sent

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A master sent 26060701 and 26060703 as 32-bit integers, within the point's range. Both got status 0, and the fact had 26060700 and 26060704.

**Cause.** `meaning` (`crates/control/scada/src/dnp3/controls.rs`) casts each value to `f32`, as `Order` has it, before `as_saved` looks for lost digits. So integers over 2^24, and doubles of over seven digits, are changed.

**Fix.** A command is a 64-bit number from where it is decoded. Only one that came as a 32-bit float is taken for its shortest decimal form. Rounding to six places goes through decimal text, since multiplying by a million changed numbers of twelve digits.

**Cost.** A master that widens a 32-bit float to a double has that double saved, so 230.1 becomes 230.100006. The Rust test is `an_integer_or_a_double_is_saved_with_all_its_digits`.

**Test.** The story `dnp3_confirms_another_integer_than_it_was_sent`, in `testbed/checks/bugs/tests/equipment`.
