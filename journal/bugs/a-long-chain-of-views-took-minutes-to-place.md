# A long chain of views took minutes to place

**How it showed.** `check` was ended after 130 s, on a program of 10,000 statements and a grid of one inverter. Each view read the one before.

**Found by** the model that tried each stated limit from both sides.

**Cause.** The search for a placement tried three choices for each stratum, and arranged all the strata for each.

**Fix.** One search arranges 1,500,000 strata at most, and then keeps the best that it has. Any placement gives the right values.

**Tests.** `a_chain_of_as_many_views_as_a_program_may_have_is_planned`, and the story `each_limit_of_a_programs_text`.

**Cost.** A scope of over about 500 strata may get a plan with more traffic than it could have.

**Left alone.** One rule with 990 comparisons takes 4 s of CPU in a development build, in `running/halves.rs`.
