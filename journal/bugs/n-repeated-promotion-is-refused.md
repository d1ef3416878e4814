# A promotion that was in force was called refused when it was repeated

**How it showed.** `promote --id X` was saved. Its operator stored another shadow, and repeated the command to learn its outcome. It was refused, since the id had been used for another change.

**Found by** a tester.

**Cause.** A bare `promote` names the operator's last shadow, which was another by then.

**Fix.** If the id is in the history, it names the last shadow before that record.

**Cost.** None.

**Test.** `a_promotion_that_is_repeated_by_its_id_is_saved_though_another_shadow_has_come_since`.
