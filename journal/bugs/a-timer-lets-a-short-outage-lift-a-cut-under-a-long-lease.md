# A timer lets a short outage lift a cut under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 60 s` and `fresh 11 min`, a gateway with an over-voltage was out of reach for 8 s. The program had a timer on the feeder's voltage. After 3 s the feeder had full power by rule. Without the timer it stayed cut.

**Cause.** A watched scope's frames have the usual lease (`Timing::of_frames` in `crates/base/plan/src/timing.rs`). The same `limit` says when their gateway is dead (`counts_until` in `crates/edge/protocol/src/host/living.rs`), and `Fullest` goes by it too.

**Fix.** Open.

**Story.** [`a_timer_lets_a_short_outage_lift_a_cut_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_timer_lets_a_short_outage_lift_a_cut_under_a_long_lease.py)
