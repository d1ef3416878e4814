# A second restart lost a gateway's history while the historian was down

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The historian was down for 20 s. A gateway was restarted cleanly, ran for 12 s, and was restarted cleanly again. Nothing was recorded of the time between, though the manual says that an outage of up to an hour loses no measurement. [An earlier fix](a-gateways-restart-lost-unfetched-history.md) left this case, and no list of open bugs has it.

**Cause.** `take_unsaved` in `crates/edge/gateway/src/history.rs` saves nothing until the historian has called this start, since only its questions date the periods. That is so even if the gateway trusts its clock.

**Fix.** Until the historian calls, a gateway that trusts its clock dates what it saves by that clock. One that does not has nothing that joins two starts' clocks, so its run is still a gap, and the manual now says so. Curing that needs the hosts to tell the time.

**Cost.** A gateway with a trusted clock and no historian writes its history file once a minute for the first 70 minutes of each start.

**Test.** The story `a_second_restart_loses_history_while_the_historian_is_down`.
