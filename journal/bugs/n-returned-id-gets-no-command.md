# A switch that was put back behind another gateway never got its command

**How it showed.** A switch that cannot be read back had had its command, and a deploy removed it. A later deploy used its id for a new switch, at another address behind another gateway. That was sent nothing.

**Found by** a tester.

**Cause.** A gateway compares a command's address, unit and register with the present ones only if it sent that command itself, since a move can give one switch another address. The keepers treated a removal and a return as a move.

**Fix.** The entry of a deploy now tells the devices that it removes from those that it moves. The keepers mark the commands that they remember for those, and any gateway then sends them unless the place is the same.
A command that they hear of only after the removal is marked as it is logged, which a tester showed to be needed too.

A deploy that moves a device straight to another gateway still says that it is the same equipment, and nothing is sent. Only the operator knows otherwise, and `docs/gateway.md` now says how to tell the system.

At first the mark stayed for good, and a tester showed that a later move to another address then repeated the command. Then a move cleared it, and a tester showed that a switch which was first put behind the wrong gateway never got its command.
Now only a gateway clears it, when its driver finds that the place is the same. It then says the command anew under its own name.

**Cost.** The keepers' log has a new kind of entry. A switch that is removed, and put back at another address, gets its command again though it is the same switch. So does one that is put back, and moved to another address before any gateway has served it.

**Open.** A tester dropped the output, moved the switch, gave it a new address at its new gateway, and restored the output. Nothing was sent, since a gateway learns a moved switch's place only when it takes up the command.
No fix has been tried. The driver could report each write-only place as soon as it is configured, but a mistyped address that is then corrected would give the same switch its command twice.
`known_issue_a_switch_that_is_moved_and_then_replaced_while_it_has_no_command_gets_the_next` is expected to fail.

**Test.** `the_commands_of_a_device_that_is_put_back_behind_another_gateway_count_only_at_their_place`, and `a_command_that_the_keepers_hear_of_after_its_device_was_removed_counts_only_at_its_place`. The driver has `a_command_from_an_earlier_start_goes_only_to_equipment_that_has_not_had_it`.

**Later.** [W22](w22-moved-and-replaced-switch.md) has since fixed what is called open here.
