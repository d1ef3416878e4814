# Model 702's rating hid model 121's maximum power

**How it showed.** An inverter of 5 kW was set to 3 kW in model 121. A limit of 2 kW gave it 1.2.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Both points of model 702 came before either of the older models'.

**Fix.** A setting in any model comes before a rating.

**Tests.** `a_setting_in_the_older_model_comes_before_a_rating_in_the_newer`, and the story `sunspec_rating_hides_the_older_models_maximum`. The inverter of `a_setting_of_zero_in_model_702_gives_way_to_its_rating` happened to have such a setting, so that test demanded the bug. It now has none.

**Cost.** None.
