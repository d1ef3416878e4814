# By IEEE 2030.5, a good lease was given up, and another was outlasted

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A curtailed home was sent to its default for a poll, since its lease was short while another output's was healthy. And when the server fell silent, `py20305` kept its limit for 12 s beyond its lease.

**Cause.** One control carries every output, so a lease that was running out was given up, lest it end the control for all. And each control asked for a response on its outcome, which this client posts, with all its retries, before it goes to its default.

**Fix.** A lease runs to its end. If that may come before the next poll, a second control follows with the leases that outlast it. A control that is looser than the default asks only for a receipt, so nothing stands between its end and the default. For such a control, if it has begun, the receipt counts as its start. I also weighed a short control with the default's values at each lease's end: that doubles the controls, and would make a list outlast its lease.

**Cost.** A client does not say that it rejects a control that is looser than its default. Only its readings show that. A stop's control still asks for its outcome.

**Tests.** The stories `a_silent_neighbour_sends_a_curtailed_home_to_its_default` and `a_silent_server_has_the_real_client_outlast_its_lease`, and two tests of `controls`.
