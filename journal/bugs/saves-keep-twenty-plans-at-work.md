# A stream of saves kept twenty plans at work

A tester (a model) who wrote none of the code found it with the outside check: row F10 of the list of a79917ef.

**How it showed.** Three facts a second, under a program that makes the grid one scope, filled five cores. One slow link then failed hundreds of outputs safe. A log of every note showed up to twenty plans at work at once, each at the full rate.

**Cause.** Each save was a plan of its own, which cost most at its start, and old ones did not end.

**Fix.** The last column is simulated packets a second, for 14 controllers and 25 gateways, with only that rule left out. With all it is 3,016, and with no saves 440.

| cause | rule | without it |
| --- | --- | --- |
| Each save began at once. | A site's next change waits until 1 s after its last began. What is saved meanwhile becomes one plan. | 7,924 |
| Each follower merged other saves than the leader, and began a plan of its own. | A follower leaves merged saves to the leader for 1.5 s. | 3,767 |
| A new plan's hosts called all four hosts of each child at once, and each of those called all its gateways. | A part has 400 ms to speak by itself, and its standbys are called after 800 ms. | 3,804 |
| When an output took a new plan's answer that lacked a site, its gateway revived every old plan that had reached more, and their answers kept that so. | It rests only on the newest of those. | 3,016 |
| A strained gateway waited up to 2.5 s to ask for an assignment, and the whole scope waited with it. | Only repeats are put off. | 3,016 |

The fourth needs a gateway with outputs of both kinds, partial and not, which the outside check has and that simulation lacks. There, one plan was still at work 24 s after it had been replaced.

**Tests.** `three_saves_a_second_take_under_nine_times_the_usual_packets`, `an_output_rests_only_on_the_newest_of_the_plans_that_reach_more_than_its_own` and `a_gateway_that_is_behind_still_asks_at_once_for_an_assignment_that_it_hears_of`.

**Cost.** A change that follows another at the same site is in force up to 1 s later. The 5 s of the promise run from its save, as before. A new plan under a hub, one of whose first hosts is dead, has its first answer up to 0.8 s later.
