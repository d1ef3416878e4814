# Three limits were not where the manual has them

**How it showed.** An expression of 200 operations was refused, and so was a recursion of 2,000,000 rows. A program of several files could pass `check` and be a few bytes over what the keepers take.

**Found by** the model that tried each stated limit from both sides.

**Cause.** The depth counted the innermost variable. The central run gave up at the last row that it allows. The reader left out the line that names the last file.

**Fix.** Each now counts what the manual or the keepers count.

**Tests.** `sizes_are_bounded`, `a_recursion_may_have_just_as_many_rows_as_its_limit`, `files_that_can_be_read_as_a_program_are_not_too_large_once_they_are_joined`, and the story `each_limit_of_a_programs_text`.

**Cost.** None.

**What held** is in the other stories named `each_limit_`, and in `full_keepers_still_stop_lift_and_delete` and `ten_thousand_overrides_leave_room_for_the_stop`. Derivations are counted in batches, so 6,001,000 pass a limit of 6,000,000.
