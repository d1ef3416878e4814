# A stop waits out the retries of an IEEE 2030.5 subscriber's last outage

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 2.

**How it showed.** A subscriber's receiver was out of reach for 17 s. A stop that was given after its return reached it 14 s later, though its `poll_s` is 3. By the code the wait grows to a minute.

**Cause,** by reading. `Subscriber::stir` (`crates/control/sep2/src/subscriptions.rs`) ignores a change while `failures` is above 0, and `note_delivery` doubles the wait up to 60 s, whatever the lease and `poll_s` are.

**Fix.** A change is tried at once, whatever has failed, and a retry waits no longer than the device's `poll_s`. A receiver that is down is tried more often, but each of its 32 connections still rests 2 s after a failure.

**Test.** The story `a_stop_waits_out_the_retries_of_a_subscribers_last_outage`, in `testbed/checks/bugs/tests/equipment`.
