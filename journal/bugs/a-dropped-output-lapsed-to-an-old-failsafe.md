# A dropped output lapsed to a fail-safe that its timer no longer gave

**Found by** the random search, in seed 99410179.

**How it showed.** An ended timer had raised a fail-safe from 2 to 3. A deploy dropped the output and the timer. Half a second later the running lease lapsed to 3, and 2 was written in the same instant.

**Cause.** When the fail-safe of a plan that an output has left changes, its claim ends, and the next plan's fail-safe is due at once. A dropped output alone waited for its lease to run out.

**Fix.** If the running lease has another fail-safe, it waits only while its claim lasts. Without that condition the gateway wrote every dropped output once more, which a test of the gateway caught.

The scenario showed again on later draws, where the lease ended before the claim. The write now comes 2 ms before whichever ends first, as does any fail-safe that takes the place of a lapse.

**Test.** The scenario `a_dropped_output_lapses_to_a_failsafe_that_its_timer_no_longer_gives`.
