# A pause hid a timer's dip

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Inverters were to reconnect after `normal(I) for 6 s afresh`. Their gateway was paused for 1.6 s, and each had one reading of 1.08 pu meanwhile. About half reconnected 3 s after it.

**Cause.** A sample's place in the past is when it arrived, so all that had waited fell within 120 ms, of which three were kept. Those were meant to be the least, the greatest and the last.
With two columns nearly every sample is the least or greatest of something, and one was then dropped all the same. With one column, an atom such as `abs(V - 1) > 0.05` loses its dip just as well.
Reading further showed a second hole. A device that is polled has no samples at all from a pause, and the past showed its last value throughout, unless the pause took 2 s.

**Fix.** The rate of 25 a second now holds over the whole past and not over each 120 ms, so a burst is kept whole. Beyond that, only a sample that stands out in no column is dropped.
And there is a gap whenever a sample was taken after the one before had run out, whether or not the gateway was running.

I also weighed rows made of each column's least and greatest. They keep to three in 120 ms, but show readings that never were, and a false dip lifts a cut.

**Cost.** A noisy sensor of over 25 Hz with several timed columns has more than 108 moments, so its past reaches back less far, and a shorter loss of packets starts its timer again.
A pause of over about a second starts the timers of polled devices again, as a silent sensor does.

**Tests.** The story `a_paused_gateway_misses_a_timers_dip`; `every_sample_of_a_burst_is_kept`, `a_peak_in_one_column_is_kept_whatever_another_does` and `a_pause_in_which_no_sample_is_taken_is_a_gap`.
