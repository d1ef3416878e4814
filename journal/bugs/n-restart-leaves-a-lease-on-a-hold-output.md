# A restart left a computed value in force at an output that a deploy had declared `hold`

**How it showed.** A gateway was down during such a deploy, came back with a sound disk, and was cut off a second later. The value that its last start had written under a lease stayed for 6.9 s. That breaks promise 2.

**Found by** the outside check (`shapes`, seed 814), once.

**Cause.** At a start, a gateway owes a fail-safe to each leased output of the assignment on its disk. It paid that to an output that a newer assignment had dropped, and left the rest to the rule for leased outputs.
One that was now declared `hold` got neither. Reading the code showed two more ways to lose the debt. It was only in memory, so it was lost if the gateway died after saving the newer assignment and before the lease had ended.
And a dropped output waited for a permit, even if the assignment showed that its device had not moved.

**Fix.** An output that is no longer leased gets the fail-safe when the silence ends, unless a command is written in its place at that moment. The disk lists each such debt, in the same write as the assignment, until it is paid.
Only a device that has no output left waits for a permit.

**Cost.** The gateway's file has a new form, which older builds do not read. A deploy that ends a lease costs one more write to the disk. A gateway whose disk is from before the deploy now writes the old fail-safe over a `hold` command,
if it has no command at hand when its silence ends. It cannot tell that from a start where the write is due, as in [E10](e10-restart-with-no-host.md).

**Test.** `an_output_that_lost_its_lease_while_the_gateway_was_down_gets_its_failsafe_with_no_answer_and_no_leader`, and the two after it.

**With commands that are remembered.** A tester found that such a fail-safe did not end the `hold` command on record for a device that cannot be read back. The gateway then took the command to be in force, and never sent it again.
Now every fail-safe with no version ends the record. If there is no permit yet, that outranks whatever the keepers have, even through another restart. And a command that is found to be in force settles the debt.
The tests are `a_command_that_a_starts_failsafe_has_overwritten_is_given_again` and the one after it.
