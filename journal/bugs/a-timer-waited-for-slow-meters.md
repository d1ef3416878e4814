# A timer waited for every slow meter of its scope, or never ended

**Found by** a tester (a model) who wrote none of the code. It is row T3 of the list of `d9c0dde5`.

**How it showed.** Under `lease 60 s`, a timer of 8 s on a quick voltage never ended, since its gateway also had a meter that reported every 10 s. Under the usual lease, a timer over 20 meters that each measure once a second ended over a second late.

**Cause.** A timer counted only up to the frame's `oldest`, which was when its oldest sample was taken. It started again once that was 3 s old.

**Fix.** It counts up to the frame's [`as_of`](../a-samples-times.md), at which each sample was still its sensor's newest. A gateway that is asked for a frame as of some time makes one then, and does not wait for a sample.

**Cost.** About four bytes in each frame that has a slow sample. A timer can now end on a slow meter's last report, where it used to wait for the next to confirm it.

**Still open, in part.** Over the 20 meters a timer used to end 1.0 to 1.2 s late. It now ends 0.3 to 1.1 s late, with a median of 0.6 s in 25 sags, against 0.3 to 0.55 s with quick meters. Its story passed in the draw in which it was first tried, and shows in two draws of five.
No packet is lost in those. The latest sags are as late for a timer of 6 s as for one of 5 s, so it is likely the start that is dated late. That was not traced.

**Tests.** `a_timer_counts_through_slow_samples_and_makes_none_go_missing`, and the story `a_timer_never_ends_beside_a_slow_meter`. The open one is `a_timer_waits_for_every_slow_meter_of_its_scope`.
