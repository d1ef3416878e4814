# B14: a grid-wide rank deployed, and then nothing answered `sites`, `watch` or `why`

**How it showed.** A rank over Lakeshore's 38,000 inverters passed `check` and was saved. The keepers' inspecting process then ran out of
memory at every question.

**Found by** a review.

**Cause.** The compiler plans a rank as a sort. The reference, which the inspector and the historian run, pairs every row with every other.
Nothing tried it before the save.

**Fix.** `check`, the console's check and every deploy or promotion prepare the reference too, which is now bounded, and refuse what it
refuses. A rollback and a fact are not tried so, since an emergency may call for them. If facts make a rank too large, looks fail with the
reference's own error until they are deleted.

**Cost.** A rank over more than about 10,000 rows is refused, though the boards could run it. A deploy takes as long as the slower of the
plan and that preparation. In a debug build on a busy machine, `check` on Lakeshore took 1.0 s for `curtail.rules` and 4.5 s for
`waterfill.rules`; the release build before took 0.4 s and 0.3 s.

**Test.** `a_rank_that_the_boards_could_run_and_nobody_could_inspect_is_refused`. `rank_blinds_every_view` says OK.
