# A deploy that shut a whole feeder asked nothing, if that feeder was not heard

**How it showed.** The keepers could not reach a pole, which went on controlling its feeder. A program that took that feeder to 0 kW was previewed as moving no setpoint, and was saved with no question.

**Found by** a tester.

**Cause.** Both programs give the fail-safe where readings are lacking, so those setpoints counted as not moved.

**Fix.** If the program or the grid model changes, a setpoint that could rest on a lacking reading counts as moving far, and the preview says that its effect there is not known.

**Cost.** While a required sensor of a feeder with 20 inverters is dead, every deploy needs confirming.

**Test.** `a_change_needs_yes_if_its_effect_on_many_setpoints_cannot_be_seen`.

**Open.** A tester found that a deploy still asks nothing if no pole at all is heard, since the preview then says only that there are no live readings. It should look at what is unheard first. `known_issue_a_deploy_needs_confirming_when_no_site_is_heard` shows it.
