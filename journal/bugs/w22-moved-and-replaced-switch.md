# W22: a switch that was moved and then replaced missed its command

**How it showed.** See [an earlier entry](n-returned-id-gets-no-command.md). After a move, the new gateway took any address for the switch that had had the command, and said nothing.

**Cause.** Two gateways may know one switch by different addresses, so the place in the record was ignored.

| option | verdict |
| --- | --- |
| Send it if the place differs | A switch that is moved to a gateway with another serial port is operated twice. |
| Note the place as soon as the new gateway is configured, and send after a change | It misses a replacement while that gateway is down, and correcting a mistyped address would send twice. |
| If the place differs, withhold it with [W21's alarm](w21-hold-command-sent-twice.md) | Chosen. Only a person knows whether it is the same switch. |

The withheld record has no place, so a further change of address does not send it either.

**Cost.** A move that really changes the address of the same switch raises an alarm, which must be dismissed.

**Tests.** The `known_issue` test expected the replacement to be sent the command unasked, which no design can do safely. It is now `a_switch_that_is_moved_and_then_replaced_while_it_has_no_command_gets_the_next_once_that_is_confirmed`.
On real processes it is `a_switch_that_has_another_address_after_a_move_has_an_alarm_and_is_sent_its_command_for_an_operator`.
