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

## The link was tried again every four seconds

That test still ended in fail-safe in three draws of eight, so any change of timing could break it. Each time that the mark ran out, the link filled again. And a pause of every controller was taken for a full link,
which had standbys serve for 2 s and broke `controllers_that_are_all_held_up_together_go_on_as_before`.

**Fix.** A round trip counts only if the node was not held up itself during it. A link that fills again within 8 s is spared for 32 s. A single queue costs 4 s, as before.

| eight draws of that test | fail-safes in 7 s between stalls | in the last 2 s | draws that end in one |
| --- | --- | --- | --- |
| before | 249 | 497 | 3 |
| pauses discounted | 184 | 451 | 4 |
| and mirrors every second tick | 223 | 255 | 2 |
| and always spared for 20 s | 17 | 160 | 1 |
| spared twice as long each time | 86 | 470 | 4 |
| four times as long | 22 | 287 | 3 |
| 32 s, if it fills again within 32 s | 22 | 31 | 0 |
| within 2 s | 36 | 83 | 2 |
| within 4 s | 35 | 247 | 1 |
| **within 8 s** | **42** | **21** | **0** |

From the row of 20 s on, pauses are discounted and mirrors go once a tick. The rows after it are of slightly later commits.
Within 32 s was too wide: links that only hold packets back then counted as narrow, and `packets_that_are_held_back_cause_no_fail_safe` failed. These values were chosen on the tests' own scenarios.

**Tests.** `a_link_that_fills_again_is_spared_for_longer_and_a_pause_does_not_count`, and the two above.

**Cost.** After two queues in quick succession, the cost above lasts for 32 s.

## Every host of a site was at work

The same test failed again, in 8 of 24 draws on two later commits. After a stall, late answers made the gateways ask every host, and each host took them on. A pole then carried its own site and its neighbour's, each with mirrors to three twins, so its answers stayed late.

**Fix.** While its link is marked as narrow, a host mirrors once a second, and a standby leaves a child that has not chosen it to a better twin that it has heard in the last 1.5 s.
Word of a silent child is still mirrored at once, since no value may change for want of a gateway that some twin hears. The last host always takes a child on.

| | draws that end in a fail-safe | median time to spare, ms | fail-safes in the last 2 s, for each draw |
| --- | --- | --- | --- |
| before | 5 of 12 | 210 | 58 |
| mirrors once in 400 ms | 0 of 8 | 1,090 | 29 |
| once a second | 1 of 12 | 1,180 | 10 |
| none but once a second to a twin whose own link is full | 3 of 12 | 290 | 39 |
| the standby's rule alone | 0 of 12 | 720 | 60 |
| that rule for the first host too | 1 of 12 | 810 | 25 |
| both, only on a link that has filled twice | 1 of 20 | 820 | 39 |
| both, and the last host refuses too | 1 of 20 | 2,280 | 4 |
| **both** | **0 of 20** | **2,460** | **2** |

The rows are of several nearby commits, and the first column is too coarse to tell most of them apart. When the last host refused too, the large site failed safe in nearly every stall:
480 fail-safes for each draw, against 190 before and 220 now. Its reserve had probably taken the queues of the poles for its own.

**Tests.** `a_standby_on_a_narrow_link_takes_a_child_on_only_once_its_better_twin_is_silent` and `on_a_narrow_link_only_word_of_a_silent_child_is_mirrored_more_than_once_a_second`.

**Cost.** While the mark lasts, a twin's table is up to a second old, so it must call the children when it takes over.

**A wrong guess:** that the mark could be trusted with so much. Links that only hold packets back get it by chance, from five slow round trips in a row, and two tests of those failed.
The two rules now wait until 16 in a row have been slow, when the link is *jammed*. The test above then ends in a fail-safe in none of 20 draws, with a median of 2,270 ms to spare.
`only_a_long_run_of_slow_round_trips_shows_a_link_to_be_jammed` tests that.

## A jammed host still sent copies

That test failed on a new draw. A small feeder's root was on a pole whose link was jammed. Late answers had put all four hosts of each of its children to work, and it answered each, about 60 notes a second. It sent an answer twice whenever a lease was short of time, which the queue had made it.

**Fix.** A node on a jammed link sends no copies.

| 16 draws | end in a fail-safe | small feeders' fail-safes between stalls, for each draw | and in the last 2 s |
| --- | --- | --- | --- |
| before | 1 | 12.6 | 3.9 |
| a jammed host answers no plain frame of a child that has chosen another | 5 | 8.2 | 3.4 |
| it leaves such a child to any twin that it hears | 2 | 10.6 | 2.5 |
| no copies, and the first of those | 2 | 5.6 | 3.9 |
| **no copies** | **0** | **4.6** | **1.1** |

**Left.** A site's children can stay split between two hosts, each of which has the other's only from a mirror that comes once a second.

**Cost.** On a jammed link that also loses packets, a lost answer waits for the next.
