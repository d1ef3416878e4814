# An old disk's fail-safe was written over a later program's value

**How it showed.** Row O11 of the list of a79917ef, and seeds 3714647, 31201941, 41300046 and 70000002. An output had been dropped or declared `hold`. Its gateway restarted on an old disk, caught up, and then wrote the first program's fail-safe.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A start takes each lease of its disk's assignment for one that may still be in force.

**Fix.** A gateway's claim tells its hosts which outputs are leased or owed a fail-safe. If a host remembers a claim that is no older than a debt and lacks its output, the debt was paid. What remains is not written to a SunSpec inverter whose timer shows that its value was meant to stay. Dropping every debt of a disk that the leader knows to be old was rejected: a later start may have died with the same lease, and promise 2 then needs the write.

**Tests.** `an_old_disks_debt_is_not_paid_if_a_host_remembers_that_the_lease_has_ended`, `the_end_of_an_earlier_starts_lease_replaces_only_a_value_that_has_a_timer`, `a_gateway_that_has_caught_up_writes_no_failsafe_from_its_old_disk`, and the story `old_failsafe_overwrites_a_held_output`. The search's excuse `old_debt` is gone.

**Cost.** Up to five bytes in a check-in.

**What is left.** If the hosts have restarted too, equipment that shows no timer still got that fail-safe, until [hosts stored their claims](an-old-disks-failsafe-outlived-later-plans.md).

**A tester of this fix** (a model) found that it trusted the timer too far. A stop missed a dropped limit, and an inverter whose timer always reads 0 kept its computed value. The timer now has no say under an override, at full power, or if a host remembers the lease. Such an inverter still keeps its value if the hosts have restarted too. The story is `stop_misses_an_inverter_whose_limit_was_dropped`.
