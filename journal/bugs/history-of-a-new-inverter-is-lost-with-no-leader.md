# A new inverter's history was lost while no keeper led

**How it showed.** A deploy added an inverter, and two keepers of three died before the historian's next look. After 90 s with no leader, `report` had
29 of the inverter's 100 kWh. This is row H4 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** With no leader the historian keeps its old grid model. It believes a gateway only about the devices that its model gives it, so it dropped
the new one's minutes, and moved its cursor past them.

**Fix.** With no leader, a page is left at its gateway if it comes from a later revision than the historian's and has a device that the model does not
give that gateway. It is fetched once a leader has given the model.

**Weighed and left.** To take the lone keeper's model does not help if that keeper missed the deploy. To fetch nothing with no leader would lose the
whole grid's history in a long outage.

**Cost.** The other devices of such a gateway are recorded late too. A gateway keeps 70 periods, so after 60 the page is taken for their sake: of an
outage of over an hour, the new device has only the last hour.

**Test.** `minutes_of_a_device_that_only_a_later_deploy_has_are_left_at_their_gateway_while_it_keeps_them`.
