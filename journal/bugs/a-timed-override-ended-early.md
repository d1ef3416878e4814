# A timed override ended early under a new leader

**How it showed.** Row O14 of the list of a79917ef. After two hours of one leader, with crystals within 100 ppm, an override ended 1 s early in simulation.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A follower kept the greater of its own time and the leader's, so a fast crystal gained without end. Timed facts use the same clock.

**Fix.** A follower takes the leader's time, even if it is lower, once that has moved on by 500 ms since it was last taken. The span is of the leader's time, so an old message sets nothing back.

**Tests.** `a_follower_with_a_fast_crystal_does_not_run_away_from_its_leader_and_is_not_set_back_by_old_news`, and the story `timed_override_ends_early_under_a_new_leader`.

**Cost.** After a change of leader, a lifetime can be longer by one message's delay.
