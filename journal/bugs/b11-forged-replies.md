# B11: forged answers to a call took a whole core

**How it showed.** Someone with no key overheard one unanswered call, and sent 6,000 answers to it a second.

**Found by** a review.

**Cause.** Calls from strangers were paid for from a budget, but answers were not.

**Fix.** Answers have a budget of 100 a second for each call, and of 1,000 a second in all.

**Cost.** A flood can delay the one call that it is aimed at. Whoever can overhear that could drop it anyway.

**Test.** `a_flood_of_forged_answers_costs_a_bounded_amount_and_holds_up_no_other_call`. The first case, on real processes, passes.
