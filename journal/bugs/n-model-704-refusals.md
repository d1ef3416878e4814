# Model 704: a refused reversion point blocked the fail-safe, and `VarSet` had no bound

**How it showed.** By reading. A device that refused its reversion value was sent that request for ever, and nothing after it. A
setpoint in vars could be far above the rating.

**Found by** a tester.

**Cause.** The reversion points came first even for a value that needs no timer. Only percentages were kept within 100%.

**Fix.** A fail-safe is written without the reversion points. `VarSet` is kept within the maximum power.

**Cost.** None.

**Test.** `an_inverter_that_refuses_its_reversion_value_gets_the_failsafe_and_vars_are_kept_within_its_power`.
