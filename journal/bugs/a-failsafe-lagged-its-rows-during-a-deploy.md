# A fail-safe lagged its schedule during a deploy

**Found by** [the long search](../the-long-search.md), in about one in a hundred of the seeds whose fail-safe a schedule bounds.

**How it showed.** A device had long been in fail-safe, and a new plan had come but not yet answered. Its envelope fell from 600 to 40, and it kept 600 for up to 2 s.

**Cause.** Such an output has left the old plan, so nothing more is written under that. The new plan's fail-safe was due only when the old lease ended.

**Fix.** A change of rows makes it due at once.

**Test.** `a_failsafe_follows_its_rows_while_a_new_plan_has_yet_to_answer`.

**Cost.** None.
