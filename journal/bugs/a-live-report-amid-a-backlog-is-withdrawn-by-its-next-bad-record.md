# A live report amid a backlog is withdrawn by its next bad record

Found by a tester (a model) who wrote none of the code.

**How it showed.** A meter sent two old records, a live over-voltage, and an old bad record, all within a second. The over-voltage was withdrawn.

**Cause.** `Meters::take` (`crates/control/mqtt/src/meters.rs`) clears `backlog_ends` at each new reading. A backlog that begins with its bad record has the same effect, and its later records do not put the reading back.

**Fix.** A backlog lasts until 5 s after its last old record, whatever comes between.

**Cost.** A will that comes within those 5 s withdraws nothing, so the last reading counts for its `fresh`.

**Left.** A backlog whose very first record is bad is the same message as a will.

**Story.** [`a_live_report_amid_a_backlog_is_withdrawn_by_its_next_bad_record`](../../testbed/checks/bugs/tests/readings/a_live_report_amid_a_backlog_is_withdrawn_by_its_next_bad_record.py)
