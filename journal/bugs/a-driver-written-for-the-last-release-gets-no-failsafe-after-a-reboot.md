# A driver written for release 0.6.0 gets no fail-safe after a reboot

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A board rebooted with its own disk while the controllers were down. Its driver ignored unknown types of line, as the manual asks. It had no write, so its equipment kept a computed 10 kW for as long as the outage lasted. Release 0.6.0 wrote the fail-safe of 1 kW.

**Cause.** `only_ends_a_lease` in `crates/edge/drivers/src/socket/client.rs` sends `ended` in place of the write to every client, though `hello` still says protocol 1 and no client has said that it knows `ended`.

**Fix.** Open.

**Test.** The story [`a_driver_written_for_the_last_release_gets_no_failsafe_after_a_reboot`](../../testbed/checks/bugs/tests/core/a_driver_written_for_the_last_release_gets_no_failsafe_after_a_reboot.py).
