# A gateway that could not hear fed its replaced rows to the others

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** One gateway could send and not receive, and its envelope was raised. Half a minute later its neighbours still had room that a total of the new rows did not leave.

**Cause.** A host dropped the notes only of a gateway that had been away, and only for 5 s.

**Fix.** It also drops those of one that has replaced rows and has ignored its offers for 5 s. In both cases it goes on until the gateway has its booklet.

**Test.** The story `a_deaf_gateway_feeds_a_replaced_schedule`. **Cost.** That gateway's readings are missing meanwhile.
