# S15: an archive that was damaged while its keeper ran

**How it showed.** One flipped bit made `history` fail for good, and an old id was applied twice. A zeroed page aborted the
controller.

**Found by** a review.

**Cause.** redb checks a file only when it is opened. Later errors never set the file aside, and a failed search counted as
"not found".

**Fix.** `checked_file.rs` keeps a hash of each page in memory, so damage is an error and never reaches redb. After any error
the file is checked, set aside if it is damaged, and copied back. The keeper's own store is treated alike. A failed sync no
longer counts as damage.

**Cost.** 8 bytes of memory for each 4 kB of the file. The formats are as they were. Damage is noticed only when its page is
read, or at the next start.

**Test.** `damage_while_it_is_open_gives_an_error_and_then_a_gap_and_never_a_false_record`, and the test of S6. Both first
cases now pass.
