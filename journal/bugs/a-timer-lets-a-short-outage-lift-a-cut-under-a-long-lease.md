# A timer lets a short outage lift a cut under a long lease

Found by a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 60 s` and `fresh 11 min`, a gateway with an over-voltage was out of reach for 8 s. The program had a timer on the feeder's voltage. After 3 s the feeder had full power by rule. Without the timer it stayed cut.

**Cause.** A watched scope's frames have the usual lease (`Timing::of_frames` in `crates/base/plan/src/timing.rs`). The same `limit` says when their gateway is dead (`counts_until` in `crates/edge/protocol/src/host/living.rs`), and `Fullest` goes by it too.

**Fix.** The frame is given up as soon as before, so that timers go on. But its gateway counts as alive for `Rhythm::grace` longer, which is what the declared lease adds to the `limit` of any other scope. No value loosens for want of it until then.

**Cost.** As in any scope under a long lease, a value that would loosen waits, or fails safe, for two thirds of the lease beside a gateway that has died.

**Still open.** A host that restarts during the outage is told of only 4 s of that time by its twins, and `Fullest` is unchanged.

**Story.** [`a_timer_lets_a_short_outage_lift_a_cut_under_a_long_lease`](../../testbed/checks/bugs/tests/teams/a_timer_lets_a_short_outage_lift_a_cut_under_a_long_lease.py)
