# Two seats moved at once, and left one copy of the archive

**How it showed.** In seed 7005201 of the keepers' trials two of three keepers were replaced within 0.1 s. The archive of the third was then damaged, so no keeper had the older history. The predecessors' disks still did.

**Found by** the keepers' random trials.

**Cause.** If only one keeper that stays has the archive, a predecessor waits while another is copying. A successor that had been given its seat, and had yet to answer from it, was not counted as copying.

**Fix.** A seated keeper that is heard, and is not yet a member, counts as copying.

**Cost.** The second of two replacements waits for the first to have the archive, as was meant.

**Test.** `the_last_predecessor_waits_for_a_successor_that_has_only_just_been_seated`, which is that seed.
