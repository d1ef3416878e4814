# A fail-safe that was left in model 123 holds an inverter at 0

**How it showed.** Model 704 was refused for the first 1.5 s, so 123 was used. After a clean restart the gateway used 704, and showed 3 kW. Its 0 stayed on in 123, and the fake inverter obeyed the lower.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The choice of model is only in memory, and the driver never looks for a limit in the other.

**Fix.** The driver notes any setpoint in the model that it does not use, whichever that is, and goes on asking for a model that was refused. If such a setpoint has stood for 2 s in the way of the one in use,
it is set to full power or no vars, and the one in use is sent again.

Three other ways were rejected. To use whichever model is switched on would keep an inverter on model 123 for good, with no reversion value. To switch the other off would
switch off both in an inverter that shows one limit in two models. To save the choice would not outlast an empty disk.

**Cost.** A lower limit that someone else has set in the other model is lifted too, as it always was in the model in use. An output that is declared `hold` has that done only with its next command.

**Test.** `a_limit_that_was_left_in_the_other_model_is_lifted_once_it_is_in_the_way`, `a_limit_that_both_models_show_is_not_taken_for_one_that_was_left`, and the story `limit_left_in_model_123_holds_the_inverter_at_zero`, in `testbed/checks/bugs`.
