# An MQTT backlog's old bad record withdraws a newer reading

Found by a tester (a model) who wrote none of the code.

**How it showed.** A meter reported 1.12 pu, and then sent its backlog, one record to a message. One of an hour before had a bad quality. The over-voltage was withdrawn, so a cut on that `optional` input would lift until the next report. Release 0.6.0 kept the reading.

**Cause.** `Meters::take` (`crates/control/mqtt/src/meters.rs`) takes every live message with no value for a last will, whatever its time.

**Fix.** An old record with a value shows that a backlog is running. Until 5 s after its last record, or until a new reading, an old message with no value is a part of it, and no will.

**Cost.** A backlog that begins with its bad record still withdraws the reading: until the next record comes, it is the same bytes as a will. A dated will within 5 s of a backlog is ignored, as all were in release 0.6.0.

**Test.** `a_bad_record_in_a_backlog_withdraws_nothing_but_a_will_after_the_next_reading_does`, and the story.

**Story.** [`a_backlogs_old_bad_record_withdraws_a_newer_reading`](../../testbed/checks/bugs/tests/readings/a_backlogs_old_bad_record_withdraws_a_newer_reading.py)
