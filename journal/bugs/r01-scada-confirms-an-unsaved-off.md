# R1: SCADA confirmed an "off" that it did not save

**How it showed.** A master turned a toggle off, an operator put its row, and the master turned it off again. That was confirmed, and the row stayed.

**Found by** a review.

**Cause.** A repeated command is not saved if it would change nothing. For a delete, that was judged by comparing every cell as text. So a row with
`1.04` for `1.040`, or with another value under the same key, was taken for no row.

**Fix.** The outstation asks how the program declares the fact. A delete is skipped only if no row has its key, and a put only if the row with its key
has all its cells. Numbers are compared as numbers. If any of that cannot be learnt, the command is saved. A sibling is fixed too: for one poll
after a command, masters read the value from before it as valid.

**Cost.** A repeated command asks the keepers one more question.

**Test.** `a_repeated_command_is_saved_again_unless_the_row_with_its_key_is_as_it_asks` and `a_poll_from_before_a_command_is_not_read_back_after_it`.
`scada_confirms_an_off_that_it_does_not_save` says OK.
