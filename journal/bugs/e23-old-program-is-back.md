# E23: an old disk brought back the program from before a deploy

**How it showed.** A gateway restarted with an old disk, and its devices were driven under an old revision by a host that had an old slice.

**Found by** the outside check.

**Cause.** A host that knew the boot number was trusted about the revision.

**Fix.** A [permit](e04-lost-disk-repeats-versions.md) has the revision of the gateway's slice as of a committed entry, and a device is not written
until the assignment is as new.

**Cost.** As for E4.

**Test.** `a_host_with_an_old_slice_does_not_take_the_revision_back` and `hosts_that_have_lost_their_disks_do_not_vouch_for_an_old_assignment` in the
gateway. The first cases now pass.
