# E3: the versions of a moved device started again

**How it showed.** After a deploy had given a device to another gateway, it was sent versions below those that it had had.

**Found by** a review, and the outside check.

**Cause.** Each gateway counted its own starts.

**Fix.** A version begins with the number of a [permit](e04-lost-disk-repeats-versions.md), which is an index in the keepers' one log. The new
gateway's permit comes after the old gateway has [let go](e02-moved-device-has-two-writers.md).

**Cost.** As for E2 and E4.

**Test.** `a_moved_device_is_handed_over_within_two_seconds_and_its_versions_rise` in the simulator. The first cases now pass.
