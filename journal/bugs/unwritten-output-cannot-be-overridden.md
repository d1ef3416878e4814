# An output that was left unwritten could not be overridden

A tester (a model) who wrote none of the code found it. After `--leave limit=unwritten`, a crew's override was refused, though the manual says that overrides still reach such a device.

**Cause.** The keepers looked for the output only in the programs in force.

**Fix.** They look among the dropped outputs too.

**Cost.** None.

**Test.** The story `an_unwritten_limit_cannot_be_overridden`, and `an_output_that_was_left_unwritten_can_be_overridden`.
