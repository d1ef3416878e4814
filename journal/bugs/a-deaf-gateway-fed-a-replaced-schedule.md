# A gateway that could not hear fed its replaced rows to the others

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** One gateway could send and not receive, and its envelope was raised. Half a minute later its neighbours still had room that a total of the new rows did not leave.

**Cause.** A host dropped the notes only of a gateway that had been away, and only for 5 s.

**Fix.** It also drops those of one that has replaced rows and has ignored its offers for 5 s. In both cases it goes on until the gateway has its booklet.

**Test.** The story `a_deaf_gateway_feeds_a_replaced_schedule`. **Cost.** That gateway's readings are missing meanwhile.

**What that broke.** The hosts then took the gateway for dead. If its `optional` reading held the others' cut, that lifted, from 2 to 10 kW in a tester's run.
A dropped note is now a sign of life, so nothing loosens without it: `a_schedule_drops_a_deaf_gateways_readings_and_lifts_a_cut`. An output that would loosen fails safe.
Its shares could count if they rest on no rows, but a host cannot tell that of rows which the gateway has never had.
