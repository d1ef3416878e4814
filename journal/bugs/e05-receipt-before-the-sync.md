# E5: a host said that it had saved a boot record before it had

**How it showed.** With the hosts' disks full, or after a power cut just behind a start, the loss of the gateway's disk alone repeated versions.

**Found by** a review.

**Cause.** A copy in a host's memory was counted as one on its disk.

**Fix.** Hosts now store nothing for gateways. Permits: see [E4](e04-lost-disk-repeats-versions.md).

**Cost.** As for E4. Full disks at the gateway and its hosts no longer delay a start.

**Test.** `full_disks_do_not_delay_a_start` in the gateway, and `versions_rise_though_the_disks_of_hosts_are_full` in the search, which no longer
excuses anything. The first cases now pass.
