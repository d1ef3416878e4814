# A change of gateway while the historian was down lost energy, or counted it twice

**How it showed.** An inverter was moved to a gateway that was reading it already, and `report` gave half as much again as it had made. A bus was given a new gateway, and the old one's minutes were never fetched.

**Found by** a tester.

**Cause.** Both gateways are believed about a moved device for the time in which the move may have come, and their energies were added. Only the gateways of the newest plan were asked.

**Fix.** In one minute a device is metered for no longer than the period. The gateway that is counted second has the seconds that are left. The historian remembers the site of each gateway, and for an hour
after one has lost its work it goes on asking for it there.

**Cost.** Where two gateways overlap in part, the second's share is taken at its mean power. `POST /v1/periods` has one more field, `former`, so upgrade the keepers before the historian.

**Test.** `a_device_that_two_gateways_read_around_its_move_is_counted_once` and `a_gateway_that_has_lost_all_its_work_is_fetched_for_as_long_as_it_may_have_minutes`.
