# A narrow link between controllers stayed full

**Found by** `a_large_site_leaves_a_swamped_pole_at_once_however_often_its_substation_has_stalled`, which failed in two draws of four. It is one of the tests of row J5, and a case of row F8.

**How it showed.** The test caps each pole at 64 kbit/s, and looks at one instant. Small feeders lapsed for a moment every few seconds, though none of their first hosts had stalled.

**Cause.** With no cap their poles send 28 to 50 kbit/s, mostly as mirrors, which proofs make half as large again. With the cap they sent 52 to 87. A queue of a third of a second made each part send copies, and each copy was answered:
33 notes a second, for 7. Mirrors were slowed only by a long queue. And the queue was forgotten a second after each sign of it, so a third of the bytes went as if there were none.

**Fix.** A queue on a quick link between controllers marks it as full for two leases. Parts then send no copies of plain frames, and mirrors go once a tick with no proofs, as on slow links.

| in 7.5 s that are well after any stall | draws with a fail-safe | inverter-seconds in each |
| --- | --- | --- |
| before | 7 of 8 | 3.3 |
| mirrors once a tick | 3 of 3 | 2.8 |
| mirrors to two twins | 2 of 3 | 6.2 |
| no copies, ever | 3 of 3 | 3.5 |
| each proof told once | 3 of 3 | 4.0 |
| no proofs, ever | 2 of 3 | 0.8 |
| all of the fix, but with proofs | 2 of 3 | 0.7 |
| **the fix** | **2 of 8** | **0.3** |

That table is of a first form, in which the queue also counted as short for those two leases. On later code, the test above ended with some inverter in fail-safe in 5 draws of 5 with no fix, in 2 of 4 with that form,
and in 3 of 4 with that form and proofs. As it stands it did in none of 4.

**Left.** Those links are still about full, at 50 to 77 kbit/s. They are below the ceiling that `explain` gives, and the grid does not declare them.

**Tests.** `known_issue_poles_on_narrow_links_fail_nothing_safe_while_all_is_well`. That still shows the bug. The test above fails without the fix.

**Cost.** For 4 s after such a queue, twins' tables are up to 100 ms older, and a change of host waits for younger readings.

A pause of every controller is taken for a full link: `known_issue_controllers_that_are_all_held_up_together_go_on_as_before`. Discounting round trips that span a node's own pause cured that, but the swamped pole then failed safe again.
