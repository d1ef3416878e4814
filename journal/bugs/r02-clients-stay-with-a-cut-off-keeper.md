# R2: the historian, SCADA and the console stayed with a keeper that was cut off

**How it showed.** The leader lost its links to the other controllers, and the control room still reached it. The outstation served its old facts as valid. The
historian missed a low voltage, raised alarms about healthy poles, and recorded nothing.

**Found by** a review.

**Cause.** Any keeper answers a look from its own ledger, and nothing in the answer said how old that might be. A client left a keeper only when it failed to answer.

**Fix.** Before a look, the keeper has a majority confirm that it leads, as it does for `facts`. If it cannot, its answer says `not_current`. Every client then searches for the
leader and asks again. With no leader, the commands and the console show the warning, the outstation takes it for no answer, and the historian clears no alarm that rests on the program or the facts.

**Cost.** A look can wait for one round trip among the keepers, which viewers share, at most two a second. While no keeper leads, every SCADA value turns invalid, and a client
that goes on looking spends 1.5 s of every 4.5 s in a search. The answers of the API have one more key.

**Test.** `clients_leave_a_keeper_that_is_cut_off_and_with_no_other_its_answers_say_so`, and "a keeper that is cut off is shown as such" in the browser.
`historian_stays_with_a_cut_off_keeper` and `scada_serves_old_facts_from_a_cut_off_keeper` both say OK.
