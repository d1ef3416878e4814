# An MQTT backlog's old bad record withdraws a newer reading

Found by a tester (a model) who wrote none of the code.

**How it showed.** A meter reported 1.12 pu, and then sent its backlog, one record to a message. One of an hour before had a bad quality. The over-voltage was withdrawn, so a cut on that `optional` input would lift until the next report. Release 0.6.0 kept the reading.

**Cause.** `Meters::take` (`crates/control/mqtt/src/meters.rs`) takes every live message with no value for a last will, whatever its time.

**Fix.** Open.

**Story.** [`a_backlogs_old_bad_record_withdraws_a_newer_reading`](../../testbed/checks/bugs/tests/readings/a_backlogs_old_bad_record_withdraws_a_newer_reading.py)
