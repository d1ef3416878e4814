# Retiring keys dropped an override that the keepers had lost

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** After a restore, only a dark gateway still had a crew's `--at-most 0`. The lost keepers' keys were then retired.
The gateway returned, dropped the override, and wrote 100 kW from then on. There was no alarm.

**Cause.** A gateway drops a piece whose seal no longer counts, once a permit has not listed it. That takes the keepers to know every genuine override,
which is false after a loss. No controller carries such a piece, so they could not take it back.

**Fix.** The gateway puts those pieces in its signed inventory, under a new nonce, so the permit that ends them has always weighed them.
Keepers that have ever lost part of their log save any that they neither have nor have lifted, before they grant that permit, and raise an alarm.
A gateway may be stolen, so its word bounds only devices that the ledger gives it or says that it holds. The saved subject is a hash of the terms too,
so false terms cannot shorten a genuine override. No stored type has changed.

**Tests.** The story `retiring_lost_keepers_keys_lifts_a_dark_gateways_override`, `the_keepers_are_told_of_an_override_whose_seal_no_longer_counts_before_it_is_dropped`,
and `a_lost_override_whose_seal_no_longer_counts_is_saved_for_its_gateways_own_devices_until_it_is_lifted`.

**Cost.** Such keepers cannot tell a thief's override from a lost one, so a thief's stands too, until an administrator lifts it.
After a keeper's key is retired, each gateway with an override that it sealed sends its inventory and those pieces until it has a permit.

**Limits.** A gateway [told of 256 pieces at most](lost-overrides-beyond-256-were-dropped.md). Keepers with no room raise an alarm, and let the override end.

**Rejected, untried.** Keeping the piece at the gateway alone would leave a bound that nobody could list or lift. Refusing to retire during a roll call would delay
the answer to a theft. Adopting only during the roll call would fail after `release --absent`, which is just what a dark gateway calls for.
