# A gateway that a deploy left with no duty was never told

**How it showed.** A dropped timer came back full after a rollback, and a device whose pole was removed went on under the old program for ever.

**Found by** the outside check.

**Cause.** A gateway that is in no slice is sent no assignment, so it kept its last one.

**Fix.** Such a gateway asks the keepers, and its [permit](e04-lost-disk-repeats-versions.md) says that no slice has it. It then drops its duties and
states. One whose device was removed is also summoned to [let go](e02-moved-device-has-two-writers.md).

**Cost.** One log entry for the gateways that a deploy dismisses.

**Test.** `a_gateway_that_is_in_no_slice_any_more_is_told_so` in the keeper. The first cases now pass.
