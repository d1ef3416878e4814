# On links that are too slow, a standby stayed awake for good

**How it showed.** `links_that_are_too_slow_do_not_multiply_traffic` sent about 2.1 times the usual packets in some draws, and 2.9 in others, against a limit of 2.5.

**Found by** a review.

**Cause.** Where every frame is nearly stale, each host's answer now and then covers more than the other's. An edge reaches for a standby that covers more, so one that had woken never slept.

**Fix.** A strained node does not do so while its first host is still replying, just as it does not for silence.

**Cost.** A standby that really hears more is used only once the strain is over.

**Test.** That test. Five draws of eight were over its limit before, and none of sixteen after.
