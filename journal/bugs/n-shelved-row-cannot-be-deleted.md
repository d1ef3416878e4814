# A waiting row with a number in its key could not be deleted

**How it showed.** While the program did not declare a fact, `delete price hour=9` was refused, though `facts` showed just
that row.

**Found by** a tester.

**Cause.** The typed text was compared with the key, whose numbers are spelt another way.

**Fix.** A cell names the key if it is the same text, or the same number.

**Cost.** None.

**Test.** `a_row_with_a_number_in_its_key_can_be_deleted_while_no_program_declares_it`.
