# A new plan's value lacked a site that the old plan still heard

**How it showed.** A feeder's far poles were cut off from the keepers, but not from their neighbours, and facts were saved every second. The program counted `optional` readings. From 3.5 s on, the other inverters were told 2 buses of 3,
for as long as the cut lasted, while the old plan went on computing 3. In the simulator it was 17 of 24.

**It is a wrong answer.** The language counts a reading as missing once it is 1 to 2 s old, and these were fresh and arriving. `docs/gateway.md` said that such an output fails safe. No check saw it, since a value that lacks an
optional reading is the reference's on some cut.

**Cause.** A gateway told a lagging site from a dead one only by the site's own word, `NoSuchPart`. In the simulator that word never came. The new plan's host above the site could not reach it, and the site, having no such plan,
never called a standby as it did under the old one. So the answers were not marked as half delivered, and at the deadline the outputs took them.

## Options

1. **Carry the mark over from one plan to the next,** for a lease. The guess was that each plan of a stream answers once before the site's word comes. That was built, and changed nothing, since no answer had the mark.
2. **Have the parent's standbys ask too.** That costs traffic whenever a site is really dead, and some link can still be the wrong one.
3. **Believe the old plan.** A lagging site keeps its own plan awake, so the gateway still has fresh answers that cover it. This was chosen.

Each output notes how many gateways each plan has behind unheard sites. While an older plan has fewer, a newer plan's command that could depend on what it lacks counts as half delivered, and so as a fail-safe.
The deadline is untouched: the output is on the new revision, with the new fail-safe. No frame field or duration was added. Silent gateways are not counted, or a deploy that adds one which is not yet installed would cost a fail-safe.

**Cost.** Plans can have different sites. If a change makes an output read a site that is dead, and that it did not read before, it fails safe from the deadline until the old plan's last answer is 3.5 s old. That is by reading, and was not measured.

**Not cured.** If the old plan loses the site too, for 3.5 s, nothing shows that it lives, and the rules go on without it.

**Test.** `no_value_of_a_new_plan_lacks_a_site_that_the_old_plan_still_hears`, which gives 17 without the rule.

**Its test passed by luck.** It had three draws. A change to when requests for permits are sent altered the random numbers, and it failed. Of 30 draws, 8 fail without that change and 9 with it.
In four of the nine the old plan had lost the site first. The test now has 20 draws.

## The old plan's word was forgotten too soon

Six of the 20 draws failed. Every answer that the outputs heard was printed, and four of those draws were read. The output kept one answer, the fullest, and dropped it when it was a lease old.
In two draws the old plan's next answer came 0.4 to 0.7 s after that. In the other two the old plan itself lacked the site, for 0.2 to 0.6 s. Either way the new plans' 17 counted as whole in the gap, and then stood until its lease ended.
So one late answer was taken for a death.

1. **Doubt every lost site for longer.** Then any real death of a site would cost a fail-safe. Not built.
2. **Doubt it for longer only in a plan that has never heard it.** That plan has seen nothing fall silent, so it has no evidence of its own. Waiting as for a gateway on poor links, 5 s from the last reading, passed 80 draws of 80.
   But a site that died just before a deploy then cost a fail-safe at the deadline, which `an_output_whose_old_plan_fails_early_in_a_rollout_takes_no_value_that_lacks_more_optional_readings` forbids.
3. **The same, for the 3.5 s of a rollout.** A site that was lost before the plan came is then given up by the deadline. This was chosen. The longest gap in the four draws ended 2.7 s after the last reading.

The output now remembers each plan's reach apart. With one answer only, that of a site which has just died would hide a second site that lags. That was found by reading.

**Cost,** by reading. If a whole site is lost after a new plan comes and before that has first heard it, what depends on it fails safe from the deadline until its last reading is 3.5 s old.

## On twins

The test now judges every plan. The old edge's first plan wrote 17 for up to 0.5 s in 6 of the 20 draws, which was never traced. With twins that is in none.

But in 2 draws the new plans wrote 17, for 1.2 and 2 s. A gateway whose outputs have moved asks nothing more of the old plan, and has its answers only if a host happens to send them with a call.
When none came for 3.5 s, the old plan's word was gone. So a gateway now goes on wanting an old plan for as long as that hears sites which no plan in force has heard. It costs a second plan's traffic while a site lags.

A second engineer read the first rule, and saw none more general short of sealed activation. Under that a plan is inert until it has been delivered, and this rule was expected to go. It [could not](../activation.md#what-could-not-go).
