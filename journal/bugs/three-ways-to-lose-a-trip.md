# A trip was lost by a release, a full disk, or a restart of its hosts

**Found by** a tester (a model) who wrote none of the code. The outside check had met the third, and had been taught to excuse it.

| how it showed | cause | fix |
| --- | --- | --- |
| A latch tripped while its area was cut off, and its gateway then died for good. After `release`, the next gateway gave full power, though every host had the trip. | Hosts showed a record only to its own gateway. | The leader holds a release back for 1.5 s, and asks every controller for the holder's record. It logs any newer row before it frees the device. |
| A gateway's disk filled up as an `optional` latch went from one stage to the next. After 5 s the rules went on without it. | A row that could not be saved was taken for one that would never come. | No rule does without a row that is here. |
| With the keepers down, a latch tripped. The area lost power, and the gateway came back with an empty disk. | Hosts kept records only in memory. | Each writes a file for each gateway, at once. |

**Cost.** A release takes 1.5 s longer under a program with a state or a timer, and sends each controller five datagrams. Each jump costs each host a synced write, for which nothing waits.

**What is left.** A release goes ahead if no host of the holder can be reached, with the rows that the keepers have. [The design](../one-memory.md) says why.

**Tests.** The stories `a_released_device_loses_a_trip_that_its_hosts_have`, `a_full_disk_lifts_a_tripped_optional_latch` and `a_trip_is_lost_with_a_disk_and_a_restart_of_its_hosts`; `a_release_waits_for_what_the_holders_hosts_remember`,
`no_rule_does_without_a_latch_whose_jump_cannot_be_saved` and `a_trip_outlasts_its_gateways_disk_and_a_restart_of_all_its_hosts`. The outside check now excuses a state that falls only if the host has lost its disk too.
