# A timer blinks after a cut

**Open.** When a gateway returns from a cut, its ended timer can blink, and others' inverters have full power for up to 0.2 s.

**How it showed.** The gateway was cut off for 2.5 s or 6 s, with a voltage that stayed high.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. The timer is set to 0, and the first answer is computed from that. The same answer then ends the timer again.

**Left to try.** Count that setting as a jump, so that no answer from before it is taken. Nothing has been tried.

**Test.** The story `a_timer_blinks_after_a_cut`.
