# A site that its home was computing was shown as unheld

**Found by** `a_silent_gateway_is_named_and_its_devices_are_counted_as_in_failsafe`, which failed in 8 runs of 12.

**How it showed.** Just after a gateway had been given up, the site's state said for a moment that no host was computing it.

**Cause.** Every host computes while a child is in doubt, and a twin may be first with the answer. The inspector looked only at the host that the gateways named, and that twin had stopped again.

**Fix.** If the host that they name has replied and is not computing, the holder is the first host that is.

**Test.** The same one. It now waits out the moment in which that twin is still at work, and the site is truly shown as its. That failed 7 runs of 24 after the fix. **Cost.** None.
