# A restored override is listed though the field has its lift

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A stop was in the backup. The leader died, the stop was lifted, and every keeper was lost. After the restore `status` and `overrides` listed the stop, with its devices unknown, while every inverter had 5 kW. In a random run that lasted until the nodes restarted. If the leader died only after the lift, the keepers took the lift back at once.

**Cause.** Peers still owe that board the lift, and give it as it starts. `Carrier::hear` reports a lift to its keeper only if it has a piece of that override, and it has none yet. The restore's piece is then dropped as already ended, so it is offered to nobody, and the keeper is never told.

**Not fixed.** The story `a_restored_override_is_listed_though_the_field_has_its_lift` shows it.
