# A timer waited for every slow meter of its scope, or never ended

**Found by** a tester (a model) who wrote none of the code. It is row T3 of the list of `d9c0dde5`.

**How it showed.** Under `lease 60 s`, a timer of 8 s on a quick voltage never ended, since its gateway also had a meter that reported every 10 s. Under the usual lease, a timer over 20 meters that each measure once a second ended over a second late.

**Cause.** A timer counted only up to the frame's `oldest`, which was when its oldest sample was taken. It started again once that was 3 s old.

**Fix.** It counts up to the frame's [`as_of`](../a-samples-times.md), at which each sample was still its sensor's newest. A gateway that is asked for a frame as of some time makes one then, and does not wait for a sample.

**Cost.** About four bytes in each frame that has a slow sample. A timer can now end on a slow meter's last report, where it used to wait for the next to confirm it.

**A second cause.** Over the 20 meters a timer still ended 0.3 to 1.1 s late. A start is doubted by the age of the first answer that shows it, about 250 ms there. But each answer dates that start a few milliseconds differently, and one that dated it later was taken for a new start, and doubted by all the time since.
With slow meters that went on for a second. A start that moves within its own error now keeps that error. In 30 sags the cut is 0.26 to 0.43 s late, as with quick meters, and this costs nothing. We had expected to need [witnesses](../witnesses.md) for it.

**Tests.** `a_timer_counts_through_slow_samples_and_makes_none_go_missing`, and the stories `a_timer_never_ends_beside_a_slow_meter` and `a_timer_waits_for_every_slow_meter_of_its_scope`.
