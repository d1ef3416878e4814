# An inverter's timer that could not be switched off undid a stop

**How it showed.** A model 704 with a least timer confirmed a stop, and reverted to its earlier fail-safe of 2 kW when its gateway died. A model 123 that refuses a timer of 0 was at full power 30% of the time, with its gateway alive.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The driver took it that a value which is to stay has no timer. So it wrote no reversion value for one, and took the refusal of a timer of 0 for a refusal of the value.

**Fix.** Once the timer has been seen to stay, the reversion value is written too. Where there is none, and 0 has been refused twice running, the timer is kept going as it is for a lease.
A timer of 0 is tried again every 10 s, since a refusal may pass, and a needless timer would end a stop if the gateway died.

**Cost.** Such a model 123 is written as often under a stop as under a rule. It still goes to full power if its gateway dies, which nothing can cure.

**Tests.** `a_device_whose_timer_cannot_be_stopped_reverts_to_the_value_that_is_to_stay`, `an_inverter_that_refuses_a_timer_of_zero_has_its_timer_kept_going_under_a_stop`, and the story `stop_leaves_the_old_reversion_value`. Each failed before.
