# An old disk's fail-safe was written after later plans

**Found by** the fault search, in about one seed of 200, and by testers (models) who wrote none of the code. These are the remnants of [row O11](an-old-disks-debt-was-paid-again.md).

**How it showed.** A gateway restarted on an old disk, and caught up. It then wrote that disk's fail-safe to an output that had since been dropped or declared `hold`.

| cause | fix | test |
| --- | --- | --- |
| A debt kept the disk's fail-safe, though the gateway had since seen a later plan that leased the output. | A debt follows each such plan. | `an_old_disks_debt_is_the_failsafe_of_the_last_plan_that_is_seen_to_lease_the_output` |
| An override or a lift took the dropped output up again, with the disk's fail-safe. | If a host's claim is later than the disk, that fail-safe replaces only a value that may have a lease, or is out of bounds. The output is then forgotten, as with an empty disk. | `no_override_or_lift_brings_back_the_failsafe_of_a_disk_that_a_host_has_shown_to_be_old` |
| Hosts that restarted forgot that the debt was paid. | They store claims. That a lease has ended stays true however old their disk is. A stored claim vouches for no device. | The story `old_failsafe_reaches_equipment_with_no_timer_after_a_blackout` |
| A timer that always reads 0 was believed, unless a host remembered the lease. | The drivers note on disk whether each device has been read with a timer beside its computed value. | The story `inverter_whose_timer_reads_zero_keeps_its_value_after_a_blackout` |

**Tried and failed.** At first a stored claim also showed that a lease was still owed. Seeds 77500392 and 77600034 restore a host and a gateway from one backup, and then overwrote a later value.
Writing the bound under today's revision was rejected: a client of the socket would then take an old fail-safe that it now ignores.

**Cost.** A controller writes one small file at most twice a second while claims change. After an old disk, a lift does not free a dropped output.

**What is left.** If no host has a later claim, nothing shows that the disk is old. Of 66 seeds that had failed, 7 still did, such as 77500177. That count is from before claims were sent less often.

## Three more seeds

These were shrunk and traced. Seeds 4390603 and 27500401, which had failed too, now pass.

| seed | what happened | outcome |
| --- | --- | --- |
| 77600488 | A second restart, within the first one's silence, forgot that a host had shown the disk to be old. It wrote that disk's fail-safe over a later one. | Fixed. Such debts are listed in the gateway's file `doubted`. The test is `nor_does_a_second_restart_forget_that_it_was`. |
| 70000180 | With no permit, a gateway wrote its old fail-safe to a device that had moved. It then learned of the stop, and wrote 0 under the old revision. | Open. To leave the second write out would leave the stop undone by the first. |
| 77600362 | The same first write undid an `--at-least`, at a device that had moved and then been removed. No gateway writes that device again, and the piece does not name the old one. | Open, as `known_issue_an_old_disk_undoes_no_override_at_a_device_that_has_moved_and_been_removed`. The gateway sees just what it would in a start that owes the write. |

Of 130 new seeds from 77,500,100 on, none failed `order` or `overrides`. One, 77500161, failed `duplicate`. Its gateway was killed 0.2 s after a lift, came back with the stop, and changed the reversion value a second time. On `d9db07aa` it passes, as do ten other draws of it. No fix was aimed at it, so its timing may only have moved.

Writing only over a value that has a timer was considered for both, wherever a host has a later slice without the gateway. But a model 123 inverter whose timer had ended would then stay at full power.
