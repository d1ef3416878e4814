# A change that was never saved was shown as current, and hid an over-voltage

**How it showed.** The keepers lost power while a new ceiling was only on the leader's disk. That keeper came back first, and was looked through. The others began without it,
and saved another change under the same revision. That keeper and the historian both went on using the unsaved ceiling.

**Found by** a tester.

**Cause.** A keeper that has restarted shows all that its disk holds, marked as not current. The inspector and the historian kept what they had prepared from that by its revision alone.

**Fix.** A snapshot names the copy of the log that it is from, and what was prepared from one copy does not answer for another. The historian takes a revision from a leader. It takes
one from another keeper only if it has none, explains no past minute by that, and drops it as soon as a keeper leads.

**Cost.** A keeper prepares its view again when it rejoins. A historian that starts while no keeper leads names no rules until one does.

**Test.** `a_revision_that_was_never_saved_is_told_apart_from_the_one_that_takes_its_number`, `what_was_prepared_from_one_copy_of_the_log_does_not_answer_for_another` and
`a_revision_that_may_never_have_been_saved_gives_way_to_any_of_a_leaders`.
