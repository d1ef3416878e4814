# B12: a viewer who asked `why` caused fail-safes

**How it showed.** One viewer kept sixteen `why` going against a gateway with 40 inverters on a link of 128 kbit/s, and its leases lapsed.

**Found by** a review.

**Cause.** Each `why` had the gateway send its whole report, again at every attempt. Reports share the link with leases, and had no budget.
Surveys were paced only by their compressed size on the pole's link.

**Fix.** The host keeps the budget, so it holds for any number of viewers and keepers. A gateway has one question at a time, whose reply
serves everyone who was waiting when it was sent, and it then rests for as long as that reply takes at 4 kB/s. The steps that a controller
tells for `why` have a budget too. The rest is at most 1.5 s, since a keeper waits little longer. So a gateway whose report is over 6 kB,
which is about 80 inverters, can be asked for more than 4 kB/s, though still for one report in 1.5 s at most.

**Cost.** A look at a large gateway can wait up to 1.5 s for its turn.

**Test.** `many_who_ask_at_once_cost_a_gateway_a_few_questions`. `a_viewer_asking_why_causes_failsafes` says OK.
