# A large gateway stalled each minute, or was aborted

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** With 26,000 slow meters, the gateway's thread stood for over 3 s at each whole minute, and every inverter failed safe. With 70,000 inputs it stood for over 15 s, and its watchdog ended it. Both deploys had been accepted.

**Cause.** Closing a period of the history looked for each input's name in a list of them all. A review found the same mistake in two more places: a new plan compared each scheduled input with all of the last plan's, and each device was looked for in the whole of a gateway's report.

**Fix.** The names are an indexed set, scheduled inputs are compared by device, and a report is sorted by device and searched by halving.

**Cost.** A sort for each report, and about 17 bytes for each input.

**Tests.** `a_minute_of_very_many_inputs_is_closed_at_once`, and the stories `a_large_gateway_aborts_at_its_first_minute` and `a_large_gateway_stalls_each_minute_and_its_leases_lapse`, which are too heavy for every run.
