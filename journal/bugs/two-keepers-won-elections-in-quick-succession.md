# Two keepers won elections in quick succession

**Found by** the benchmark `kill-in-blackout`, where two won 54 ms apart. In the keepers' own simulation, 3 leaders' deaths of 150 then showed it.

**Cause.** The keeper with the best log stands at once when enough reports say that nobody leads. Those can be 2 s old, so it did that just after voting for another, and deposed the winner.

**Fix.** A keeper that has just voted for another hastens no election, for one timeout.

**Test.** `whoever_first_follows_a_dead_leader_stays`. **Cost.** If that other does not win, the next election can be a second later.
