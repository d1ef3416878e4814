# After a restart, an over-voltage was ignored until the slow meters reported

**Found by** a tester (a model) who wrote none of the code. It is row T4 of the list of `d9c0dde5`.

**How it showed.** Under `lease 3 min`, with meters that report once a minute, a gateway or all its hosts restarted. The feeder then went over its limit on a quick sensor, and inverters kept full power for up to a minute.

**Cause.** Two guards asked for readings that were *taken* after some event: a gateway's permit, and the start of a session. What they need is a frame that was *made* after it.

**Fix.** Both go by the frame's [`as_of`](../a-samples-times.md). Under a long lease, a sample from before a session is dated by its age as of a time within that session (`Dated::ages`).

**Cost.** If a gateway's clock stands still while all its hosts restart, nobody can show that, and its slow samples then look younger by that much. Under the usual lease the old guard stays, since it costs under a second there.

**Tests.** `no_restart_waits_for_slow_meters`, the model `no_move_or_restart_takes_an_output_back_to_an_older_report`, and the stories `a_restarted_gateway_ignores_an_over_voltage_until_its_neighbours_meters_report` and `restarted_hosts_ignore_an_over_voltage_until_slow_meters_report`.
