# S2: a delete was saved, and the row stayed

**How it showed.** A deploy changed which columns of a fact are its key. A `delete` of a row that was put before then did
nothing.

**Found by** a review.

**Cause.** The delete was matched against the key that the row had when it was put.

**Fix.** Each put and delete covers the earlier rows that agree with it on its own key's columns, whatever their keys were
(`ledger/facts.rs`). So a row that was replaced does not come back under a wider key either.

**Cost.** None. The formats are as they were.

**Test.** `a_row_can_be_deleted_after_its_key_has_changed_however_its_number_is_spelt`, and
`random_changes_leave_the_facts_of_a_plain_model`. The first case now passes.
