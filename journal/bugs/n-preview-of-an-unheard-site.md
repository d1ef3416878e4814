# A deploy that shut a whole feeder asked nothing, if that feeder was not heard

**How it showed.** The keepers could not reach a pole, which went on controlling its feeder. A program that took that feeder to 0 kW was previewed as moving no setpoint, and was saved with no question.

**Found by** a tester.

**Cause.** Both programs give the fail-safe where readings are lacking, so those setpoints counted as not moved.

**Fix.** If the program or the grid model changes, a setpoint that could rest on a lacking reading counts as moving far, and the preview says that its effect there is not known.

**Cost.** While a required sensor of a feeder with 20 inverters is dead, every deploy needs confirming.

**Test.** `a_change_needs_yes_if_its_effect_on_many_setpoints_cannot_be_seen`.

**Since.** A tester found that a deploy still asked nothing if no pole at all was heard, since the preview then stopped early and said only that there were no live readings. It no longer stops, so
every setpoint that needs a reading counts as not known. Reading it showed three more ways to pass unasked, which are closed too:

- Programs that have no input never had live readings, so any change between them passed, however large.
- A setpoint that could not be seen counted only if it seemed not to move at all. Moving the fail-safes by 1% hid any change of the rules.
- A keeper with an old or empty disk took the change for a first deploy, or compared it with an old program. A preview that is not current now counts as not known, once `deploy` has waited for a leader.

So while a grid is being set up and no gateway answers, each deploy after the first needs `--yes`. The tests are `a_deploy_needs_confirming_when_no_site_is_heard` and `an_operators_day`.
