# Restored keepers used a lost revision again, and missed the loss

**How it showed.** All keepers were restored from a backup that was one save old. They ended a timed fact at once, under the
revision that was lost, and never reported the loss.

**Found by** a tester.

**Cause.** A leader saved as soon as it was in office. Depots that are not keepers show what they have only once they have
been offered the plan.

**Fix.** After it has first offered a saved plan, a keeper saves no revision for 1 s.

**Cost.** The first save after a power cut to all keepers takes up to 1 s longer. A depot that takes longer than that to
answer, and alone has the one lost revision, still goes unheard: that is the documented limit on losing more than one disk.

**Test.** `keepers_whose_disks_are_all_old_hear_of_the_loss_before_they_use_its_revision`. The first case now passes.
