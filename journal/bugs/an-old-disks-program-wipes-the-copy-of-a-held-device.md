# An old disk's program wipes the copy of a held device

A latch is lifted if its device is moved while its gateway is down, and that returns with a disk from before the state's columns changed.

**How it showed.** The permit came before the new assignment, and the inverter got full power at its new gateway.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The holder forces the keepers' copy into its old disk's declaration, which gives the starts, and hands that over.

**Fix.** A held device's copy is handed on as it is, and no state of the holder takes it.

**Tests.** The story `an_old_disks_program_wipes_the_copy_of_a_held_device`, and `a_holder_hands_on_a_newer_copy_whatever_its_old_disk_declares`.

**Cost.** None.
