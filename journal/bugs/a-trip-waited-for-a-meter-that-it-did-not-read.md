# A trip or a tag waited for a slow meter that its rule did not read

**Found by** a tester (a model) who wrote none of the code. It is row T2 of the list of `d9c0dde5`.

**How it showed.** With no fault, a latch on a quick voltage did not trip for minutes, since another of its rules read a meter with `fresh 11 min`. A crew's tag did not open a `hold` switch for the same reason.
A state on a 3 s meter took one step, and then waited for a daily tariff that it did not read at all.

**Cause.** A report must act only once. That was judged by one flag for each output, which the compiler set if any of its rules could depend on a slow input, and by one time for the whole cut, which was the oldest sample's.

**Fix.** Frames say when the slow samples behind each *field* were taken, and each part carries that through its circuit (`engine/src/grounds.rs`). A command, or a row with no values, rests only on the rules that give it just now.
[The decision](../a-samples-times.md) has the options. A new report also has a gateway look again at its states, though its value is the same.

**Cost.** One to three bytes for each field that rests on a slow sample, and one more walk over the circuit in each pass that has any. There is none with quick sensors.

**Tests.** `a_trip_waits_for_no_slow_meter_that_only_other_rules_read`, and the stories `a_quick_trip_waits_for_the_slow_meter_of_its_reset`, `a_tag_waits_for_a_slow_meter` and `a_state_waits_for_a_slow_meter_that_it_does_not_read`.
