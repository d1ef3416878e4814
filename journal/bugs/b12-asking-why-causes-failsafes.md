# B12: a viewer who asked `why` caused fail-safes

**How it showed.** One viewer kept sixteen `why` going against a gateway with 40 inverters on a link of 128 kbit/s, and its leases lapsed.

**Found by** a review.

**Cause.** Each `why` had the gateway send its whole report, again at every attempt. A host that had no reply within a round trip asked
again, so a long report was sent five times. Reports share the link with leases, and had no budget.

**Fix.** The host keeps the budget, so it holds for any number of viewers and keepers. A gateway has one question at a time, whose reply
serves everyone who was waiting when it was sent, and it then rests for as long as that reply takes at 4 kB/s, up to 1.5 s. That alone left
a rare lapse. So the host now waits twice as long at each try, and the gateway ignores questions for as long as its last long reply takes at
10 kB/s. The steps that a controller tells for `why` have a budget too.

**Cost.** A look at a large gateway can wait up to 1.5 s for its turn. On quick links it takes 1.1 s to call a gateway silent, where it took
0.35 s.
Since no rest is over 1.5 s, a gateway with hundreds of
inverters still needs a link that can carry one report in that time.

**Test.** `many_who_ask_at_once_cost_a_gateway_a_few_questions` and
`a_long_reply_is_not_followed_by_another_while_it_may_still_be_on_the_link`. `a_viewer_asking_why_causes_failsafes` says OK.
