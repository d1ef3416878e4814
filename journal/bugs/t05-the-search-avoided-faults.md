# T5: the fault search avoided what was known to fail

**How it showed.** It never made both hops harsh, never had a scope of six hops, never changed an address or stopped a clock, never moved or removed a
device, and spared some disks. So it passed while those broke promises.

**Found by** a review.

**Cause.** Each was left out when it was found to be beyond what the documents promised.

**Fix.** Seeds from 20,000,000 on draw all of them, and a `hold` output whose command stands through faults. Older seeds keep their meaning. Scenarios have two new keys for
this, `new_addresses` and `clocks.stop_in_pauses`.

**Cost.** None to the system. The new range fails oftener, because of [harsh links](t03-harsh-links-were-let-off.md) and [stopped clocks](n-clock-that-stands-still.md).

**Test.** `controllers_that_restart_at_new_addresses_are_found_there`, and the planted bugs, which are now hunted in the new range.
