# A gateway with an empty disk cannot find the hosts that remember it

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `known` on seed 966.

**How it showed.** With every keeper down, seven gateways restarted with empty disks. Six wrote their fail-safes after 2 s. One left its computed values in the equipment until the keepers were back, though two of its hosts had run on.

**Cause.** A gateway with no assignment asks only its contacts, which are its bus's pole and the area's substations. In a flat tree that pole is often no host of the feeder's site, and does not say who is. Only a permit does.

**Fix.** Not fixed. Three ways were designed, and none was built.

| way | what it needs |
| --- | --- |
| Every controller of the area is a contact. | Each gateway would keep a session with each, and an idle one asks all its contacts every 1.5 s. |
| The others are spare contacts, which only an empty disk asks. | A new field in `gateway.toml`, which earlier releases refuse, and `init` run again. |
| A gateway tells its own pole who its hosts are, and is told back. | A new message from nearly every gateway of a flat tree, with addresses that have no seal. |

**Test.** The story `an_empty_disk_cannot_find_the_hosts_that_remember_it`.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
