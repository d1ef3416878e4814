# One silent inverter behind a bridge sent its healthy neighbour to fail-safe every 3 s

**How it showed.** With the default settings, the healthy one changed 30 times in 40 s.

**Found by** a tester.

**Cause.** The silent unit held the line for 1 s at each try, and a reading lives hardly longer. [E17](e17-silent-neighbours.md) had made room for fail-safes, but not for polls.

**Fix.** Units that share an address wait 400 ms for an answer by default. A unit that answers waits behind only one that does not, however many are silent.

**Cost.** A unit behind a shared bridge that needs over 400 ms to answer must now be given a `timeout_ms`.

**Test.** `silent_units_pass_a_healthy_one_only_once_between_its_polls` and `a_unit_that_shares_a_bridge_is_waited_for_less_long`. The first case now passes.
