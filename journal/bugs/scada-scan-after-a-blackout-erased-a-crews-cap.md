# A scan after a blackout erased a crew's cap

**How it showed.** A master wrote 5 kW on each scan, and a crew put a cap of 0, so scans were refused. The outstation and the keepers restarted. A scan that came while the keepers were down was saved when they were back, and the inverter ran. So was one after a restart of the outstation alone, if 500 changes lay between the master's put and the crew's.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** [The first fix](scada-scan-of-a-number-erased-a-crews-cap.md) took "not known" for "no", three times: facts that could not be read, a history that could not be read, and a put that was not among 500 records. By reading, an outstation that had once saved a number also took any other for a new one, though its twin might have saved that since.

**Fix.** Every number names the newest row that it may replace, and with the facts unread that is only the point's own. An operator's row is replaced only once the history has shown that the number is new. That is searched to its start if need be, and a search that runs out of time goes on with the next command.

**A regression.** Two outstations that were sent one number together then named the same row, and one was refused. A second tester (a model) found that. A put that has crossed with another is now judged again, as `a_new_number_that_crosses_with_a_twins_is_saved` shows.

**Cost.** Each number reads the facts first. On a very long history, the first tries of a point that has never been used may be refused while an operator's row stands.

**Tests.** `after_a_restart_a_scan_leaves_a_crews_row_however_little_can_be_read_and_a_new_number_soon_replaces_it`, and the story `a_scan_after_a_blackout_erases_a_crews_cap`.
