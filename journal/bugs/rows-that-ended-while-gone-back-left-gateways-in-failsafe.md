# Timed rows that ended under the earlier release left gateways in fail-safe

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U5 of the list of a79917ef. Three rows ended as revisions 5 to 7 while the cluster had gone back. Today's log then ended them all as revision 6,
which the gateway refused.

**The cause.** Only an operator's change counted as news in the earlier log, so its other revisions were used again.

**The fix.** If the earlier log ends in a record of the keepers' own that today's lacks, today's goes on from the next million, and above the other's permits.

**Its test.** `no_revision_is_used_again_that_ended_a_row_under_the_earlier_release`.

**Its cost.** A keeper that has an earlier log decodes both once more at each start. A founder that was off for all the time under the earlier release cannot know of
those revisions.
