# An old disk's program wipes the copy of a held device

**Open.** A latch is lifted if its device is moved while its gateway is down, and that returns with a disk from before the state's columns changed.

**How it showed.** The permit came before the new assignment, and the inverter got full power at its new gateway.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. The holder forces the keepers' copy into its old disk's declaration, which gives the starts, and hands that over.

**Left to try.** Hand a held device's copy on as it is. Nothing has been tried.

**Test.** The story `an_old_disks_program_wipes_the_copy_of_a_held_device`.
