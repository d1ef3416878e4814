# W21: a `hold` command to a write-only device was sent twice after a crash or a lost disk

**How it showed.** [E8](e08-hold-actuated-again.md) left three windows: a crash before the disk had the command, a disk lost before the keepers had heard, and a revoked gateway. It said that no fix was possible.
That is true of *exactly* once. The promise is that nothing is actuated twice, and a command that is withheld can be handed to a person.

**Recording first.** The driver now says that a command is pending once the device has answered, and waits. The gateway clears it when the disk or the keepers have the record.

| option | verdict |
| --- | --- |
| Hold the write back in the gateway until it is recorded | Simpler. But a device can be away for hours, and any crash meanwhile would withhold a command that never left. |
| Always wait for the keepers | It needs no reasoning about disks, but a running gateway would need a leader. |
| The driver asks, and either record will do | Chosen. |

**Telling a lost disk from a new device.** Both start with no record, and the first command must be sent.

| option | verdict |
| --- | --- |
| Withhold whatever stands at a start with an empty disk | Every commissioning would end in an alarm. |
| The keepers note each gateway's starts | Every grant would change the ledger, for all gateways. A request that is answered twice looks like two starts. |
| Open a record with the keepers when a write-only `hold` output enters service | Chosen. Other outputs cost nothing. |

A record names the gateway whose disk may have later ones. Letting go closes it. A release does not, and a revocation empties it and marks it lost. A start that finds an open record newer than its own
takes later commands for lost, and treats the first value that the rules give as a command that has continued. So all that [E8](e08-hold-actuated-again.md) does for timers that start afresh applies to it unchanged.

If the keepers are lost just as the output enters service, the first command goes on the disk's record alone after 2 s. Waiting for them would stop a command after one fault, to prevent a repeat that takes two.

**What the first design missed.** A disk that is copied while the gateway runs is as new as the keepers' record, if they miss the next command. Hosts carry the gateway's words to the keepers, so they now remember the newest stamp, and tell the next start.
The simulator then showed that this must also cover outputs with no record at all, for when the keepers were lost before they had the first.
Stamps had risen for each output alone, and now rise across them. An operator's order raised the stamp by 1, and would have tied with the gateway's next record, so a gateway now counts in hundreds.
And an order that is obeyed just before the disk is lost would have been obeyed again, so a start with an old disk takes an order for an unknown outcome.

**What a second reader found.** Both were found by reading, and then shown by a test that failed.

*A command was never sent, and had no alarm.* If the first value after a lost disk was the last one known, it was taken as settled, to spare an alarm after every replaced disk. The guess was that only two unheard changes in a row
could make that wrong. One is enough: the keepers know of a 1, a 0 goes on the disk's record alone, the disk is lost, and the rules return to 1 while the gateway is down. The switch stayed at 0.

| option | verdict |
| --- | --- |
| Take it as settled if no host remembers a newer stamp than the keepers have | A stamp can show that a record is missing, but not that none is. A command goes once the disk has it, before any host need have heard, and hosts restart. |
| Have a host or the keepers confirm each record before its command goes | It needs a new message, and hosts keep stamps only in memory. Not built. |
| Whatever stands after a loss has an unknown outcome | Chosen. Only a record that was closed by letting go, or the newest disk, settles a command. |

*An order was obeyed twice.* A record that was already marked lost was taken as it stood by any start. So `command send` on it outlived a second lost disk, if the keepers had missed the sending. A guard made that command wait
for the keepers, but the 2 s limit on waiting let it through. Making it wait for good would have stopped an order for want of a leader, and left a special case. Now a lost record is like any other open one: only the disk that has
the record which the keepers amended takes it as it stands, and the guard is gone. Likewise a host's newer stamp now puts all of a disk's records in doubt, and not only those open in the gateway's name.

**The alarm** is the keepers' record itself, with an unknown outcome. So it outlasts the gateway, needs no historian, and covers a command that merely got no answer. `poletop command send` declares that the command failed, and `dismiss` that it was
acknowledged. The gateway goes on asking for a permit while one is in doubt, and hears of the order that way.

**The judge** excuses a command that is not sent only for as long as that very value has an alarm.

**Measured,** on real processes: 15 gateways that died as the write arrived, or later, or missed a change, each with the same, an empty and an old disk, with and without a blackout of the controllers. None sent twice, each withheld command was named, and the next command went once.

**Cost.** A command waits for one sync, or with a full disk for a round trip to the leader. Each start of a gateway with such outputs takes one more permit. A command that begins while the gateway is down is withheld if the disk is lost too,
where it used to be sent. A lost disk or a release raises an alarm for every command that stands. A gateway with an alarm checks in twice a second.

At first the stamp was a field of every check-in, and the number of commands in doubt one of every permit. Those two bytes shifted the simulator's packets enough that eight tests with no `hold` output drew other losses and failed, six of them by the known
correction that a few lost packets delay to 1.03 s. No seed was changed. Gateways with no write-only output now send and get the very bytes that they did, but that shows how narrowly those tests pass.

**Open.** If a disk is restored from a copy made since the gateway's last start, the keepers missed a later command, and all its hosts have restarted or missed it too, that command is sent again. All that is left is then the same as if the command had
begun while the gateway was down. `known_issue_a_command_that_only_a_disk_knew_of_is_not_given_again_when_that_is_restored_from_a_backup` shows it.

**Tests.** `write_only.rs` in the gateway; the keepers' `an_operator_settles_a_command_in_doubt_once_and_its_gateway_is_told` and the two before it; `a_command_waits_to_be_recorded_and_holds_up_no_failsafe_meanwhile` and the two after it in the drivers;
`a_lost_disk_never_repeats_a_command_...` in the simulator; `a_command_that_is_not_sent_is_excused_only_by_an_alarm_for_it` in the judge; and `sunspec/commands.rs` on real processes.
