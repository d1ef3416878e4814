# A release while its hosts are away loses a trip

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A device is released while its old gateway's hosts are out of reach, and its tripped inverter gets full power.

**Cause,** by that engineer's account. The keepers hand on their own row, which is older than the hosts' ([one memory](../one-memory.md)).

**Fix.** Under a program with states, a release is refused unless half of the holder's hosts have shown its record, or half of every site's hosts are in reach. A gateway that has never had a trip may have no record, which is why the second is needed.

**Cost.** If the hosts are gone for good, the gateway must be revoked, which now keeps the keepers' rows.

**Test.** The story [`a_release_while_its_hosts_are_away_loses_a_trip`](../../testbed/checks/bugs/tests/core/a_release_while_its_hosts_are_away_loses_a_trip.py).
