# A total could cross its limit with no gateway saying so

**How it showed.** One of ten devices rose, and then the other nine rose a little. Their total passed its limit, and the cut waited for the
next renewal, over 1 s later.

**Found by** a tester.

**Cause.** A band is told again only when it has twice the room that it should, so the firm bands of a sum's terms could add up to twice its
slack.

**Fix.** A sum deals out half of its firm room.

**Cost.** Readings that feed a sum with a limit are news after half the move, at each level of the sum. The traffic was not measured; the
simulator's limits on it still hold.

**Test.** `a_total_keeps_to_its_side_of_a_limit_even_if_every_term_has_the_widest_band_that_is_tolerated`. The first case, on real
processes, passes.
