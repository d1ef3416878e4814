# A restore with no record of a switch repeats its command

Found by a tester (a model) who wrote none of the code, with [the check of memory](../the-check-of-memory.md).

**How it showed.** A backup was taken just after the first deploy, before any gateway had opened a record of its switch. Later every keeper was lost, and that backup restored. The switch, which cannot be read back, was operated a second time, with no alarm. In one way, the restore moved it back from a gateway that the backup lacks, which was running and had the command on its disk. In the other, its dead gateway was released.

**Cause.** To a new gateway, no record means that nothing has been sent, even after the keepers have lost their log. Nothing marks such a device's commands as `Later::Lost` at a roll call or a release. In the first way the holder does tell, but `hear_roll_call` (`crates/control/keeper/src/ledger/roll_call.rs`) makes a gateway a writer only if it has `expected` devices, and `news_of_commands` drops the word of any other.

**Fix.** A gateway that a roll call makes a holder counts as a writer, so its word is logged. Keepers that have ever lost log mark a device with a `hold` output and no record, if it leaves a gateway without that gateway's word. Its next gateway takes its commands for lost.

**Cost.** A command that stands as such a device arrives is withheld with an alarm, though it may never have been sent.

**Story.** [`a_restore_repeats_the_command_of_a_gateway_that_it_lacks`](../../testbed/checks/bugs/tests/restoring/a_restore_repeats_the_command_of_a_gateway_that_it_lacks.py), [`a_release_after_a_restore_repeats_a_command`](../../testbed/checks/bugs/tests/restoring/a_release_after_a_restore_repeats_a_command.py)
