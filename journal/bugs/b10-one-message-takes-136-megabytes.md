# B10: one message took 136 MB

**How it showed.** Any key could send any controller a frame of 1 MB, which was unpacked to 8.5 million words, twice over.

**Found by** a review.

**Cause.** Only the length on the wire was bounded, and a word can take a bit or less there. A rightful sender's frames were also kept, whatever their size.

**Fix.** No frame is unpacked beyond 2^20 words, which is 8 MB, and a table is unpacked in place. Runs of bytes are bounded too. The words count against the
sender's ration, so a stranger can do that about once a second. A frame that is larger than any edge of its sender allows is dropped, and not kept.

**Cost.** None for a plan that fits: see C4.

**Test.** `a_frame_that_is_larger_than_the_plan_allows_is_dropped_and_a_vast_one_is_not_even_unpacked`. The first case passes on real processes.
