# Timed facts that kept ending starved every change

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. While 1,200 rows ended one after another, a tag and the revocation of their key both timed out.

**Cause.** The end of a fact went before every operator's change. With a compile of half a second, there was always another.

**Fix.** Ends take turns with the changes that wait. All that fall due meanwhile share the next compile.

**Cost.** A fact can end one compile later.

**Tests.** `facts_that_end_one_after_another_hold_no_change_up`, and the heavy story `timed_facts_that_keep_ending_starve_every_change`.
