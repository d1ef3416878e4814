# Another area's outage refuses a release

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under a program with states, a dead gateway's inverter is moved while an unrelated area is dark. `release` is refused, and says that the gateway's hosts do not answer, though they are all in reach. The build before `1ada0213` saved it.

**Cause.** Hosts say nothing of a gateway that has no record, and `ask_for_records` takes that silence for an answer only while every area is in reach.

**Fix.** None yet.

**Test.** The story [`another_areas_outage_refuses_a_release`](../../testbed/checks/bugs/tests/core/another_areas_outage_refuses_a_release.py).
