# A meter that repeats its last records has its will ignored

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 2.

**How it showed.** A meter listed its last three records in each message, and then died. Its will withdrew nothing, so its reading counted for all of its `fresh`. The build before withdrew it.

**Cause,** by reading. Each repeated record sets `backlog_ends` (`crates/control/mqtt/src/meters.rs`), and a new record no longer clears it, even in the same message.

**Fix.** Old records that come in one message with a new one end a backlog, and begin none.

**Left.** A meter that repeats them in messages of their own looks like one with a backlog.

**Test.** The story `a_meter_that_repeats_its_last_records_has_its_will_ignored`, in `testbed/checks/bugs`.
