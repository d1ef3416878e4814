# Some simulated tests pass only by their seeds

**Found by** a tester (a model) who wrote none of the code. It is row J5 of the list of `a79917ef`.

The whole suite was not played with other luck, for want of CPU. These tests were known or suspected to be marginal, and were played with `POLETOP_TEST_LUCK` from 1 to 8. The build was `bb6afd55`,
with [a fix that is not in use](a-narrow-link-between-controllers-stays-full.md).

| test | failed | cause |
| --- | --- | --- |
| `a_crowded_parent_gets_fewer_frames_than_one_a_tick` | 2 of 8 | [Found, and fixed since](a-crowded-root-calls-every-standby-at-its-start.md). |
| `traffic_is_back_to_usual_two_seconds_after_narrow_links_have_healed` | 3, and five did not finish | [Found, and fixed since](n-traffic-lingers-after-a-queue.md). |
| `a_flapping_cut` | 1 of 8, with a wait of 1.03 s | It looks like the known issue of a pole that falls silent again just after its return. |
| `whichever_area_is_cut_off_no_inverter_of_another_fails_safe` | 1 of 8: with luck 8, six fail-safes 1.4 s after area s2 is cut off | **Not traced.** It failed in 5 draws of 8 before [a fix](proofs-of-order-are-lost-under-a-hub.md). |
| The ceiling, wrong bands, the long split and `each_level_of_a_tree` | 0 of 8 | |
| The slowest failovers; two tests of how soon a state or a `hold` output acts | 0 of 5; 0 of 3 each | The rest did not finish. |
