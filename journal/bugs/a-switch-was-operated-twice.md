# A switch was operated twice

**Found by** a tester (a model) who wrote none of the code, and by a model that read the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| A deploy renamed the latch behind a standing command while the gateway was down. The new latch began at 0, tripped again, and the switch was sent its command again. | The record did not say under which states the command had been given, so a start trusted any gap. | A memo in [the device's memory](../one-memory.md) says so. A gap is trusted only under the same states, and only if no state has been dropped since. |
| A switch's address was changed, and its standing command was sent again. | The same gateway took another address for other equipment. Only another gateway doubted it. | Any gateway withholds it, with the alarm. That deleted the distinction. |
| A disk was put back from earlier in the same start, and a command that the keepers had missed was sent again. | The command went once the disk alone had it, and hosts forgot at a restart. | It waits for a host too, and hosts have disks. If no host remembers any command, a start withholds any but its disk's last. |

**Two runs that look the same.** In one, a command went, and the disk was then put back while every host lost its own. In the other, the command began while the gateway was down, and every host lost its disk.
The start finds the same in both. It now withholds the command and raises the alarm, which costs the second run an operator's look.

**Cost.** With no leader, a command that cannot be read back waits a round trip to a host. Replaced equipment at a new address gets its standing command only by `poletop command send`.

**Tests.** The story `a_deploy_while_its_gateway_is_down_repeats_a_command`; `a_start_trusts_a_gap_only_under_the_states_that_gave_the_last_command`, `with_no_leader_a_command_waits_for_a_host_too`,
`a_command_that_only_a_disk_knew_of_is_not_given_again_when_that_is_restored_from_a_backup`, which was a known issue, and `a_command_from_an_earlier_start_is_withheld_if_its_address_has_changed`, which used to demand the repeat.
