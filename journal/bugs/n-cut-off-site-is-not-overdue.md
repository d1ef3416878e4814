# A site that was cut off from the keepers was never overdue

**How it showed.** An area of three poles was cut off from the keepers, and went on serving its gateway. A put for it was saved. The device kept the old value, and `status` said only that the sites were unreachable.

**Found by** the outside check.

**Cause.** A site was overdue only if one of its hosts answered.

**Fix.** A site that has work, and none of whose hosts answers, is listed as one where its revision may not be in force.

**Cost.** That is said too of a site that had its revision before it fell silent, since the keepers do not remember that.

**Test.** `a_site_with_no_host_is_unreachable_and_others_say_that_they_miss_it`.
