# An old disk brings a lifted override back

A tester (a model) who wrote none of the code found it with the outside check, in the schedule `amnesia` with `--dispatch`, on seed 2004.

**How it showed.** A gateway that had not restarted obeyed an override that was lifted 92 s before, as its neighbour started with an old disk. With an `--at-least`, both wrote 8 kW where the rules gave 2. That lasted under 2 s with a leader, and with none it did not end.

**Cause.** Controllers keep lifts only in memory. After a restart they take a piece from a gateway as they would from the keepers, and give it to the others at once. Those obey it even if it raises an output. So does the old disk's gateway, though its permit does not list it.

**Fix.** Not fixed. A design was not built: a lower bound that comes from below would go only up, until a keeper had sent it down again. That spares the neighbour.
The old disk's own gateway would have to drop a bound that its permit does not list, and a permit does not say whether the keepers lifted that or lost it.

**Test.** The story `a_neighbours_old_disk_brings_a_lifted_override_back`.
