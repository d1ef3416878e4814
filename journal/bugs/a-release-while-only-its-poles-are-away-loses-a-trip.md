# A release while only its poles are away loses a trip

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A latch trips while its gateway and poles are cut off from their substation controller. The gateway dies, and `release` is saved. The tripped inverter gets full power, which breaks Q124.

**Cause.** `ask_for_records` takes an answer from each area's substation controller for word from the holder's hosts. [The earlier fix](a-release-while-its-hosts-are-away-loses-a-trip.md) covers only a whole area that is dark.

**Fix.** A release needs the record from half of the hosts that it names. Or else each area's depot must hear half of the hosts of every site.

**Cost.** A gateway that has left no record cannot be released while any site has lost most of its hosts. It can be revoked.

**Test.** The story [`a_release_while_only_its_poles_are_away_loses_a_trip`](../../testbed/checks/bugs/tests/core/a_release_while_only_its_poles_are_away_loses_a_trip.py).
