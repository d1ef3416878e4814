# A driver written for release 0.6.0 gets no fail-safe after a reboot

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A board rebooted with its own disk while the controllers were down. Its driver ignored unknown types of line, as the manual asks. It had no write, so its equipment kept a computed 10 kW for as long as the outage lasted. Release 0.6.0 wrote the fail-safe of 1 kW.

**Cause.** `only_ends_a_lease` in `crates/edge/drivers/src/socket/client.rs` sends `ended` in place of the write to every client, though `hello` still says protocol 1 and no client has said that it knows `ended`.

**Fix.** A client is sent `ended` only if an offer of its has `"ended":true`. Any other gets the write with the version 0, as in release 0.6.0. A higher `protocol` in `hello` was rejected, since an old driver may check that, and it would not say what the driver knows.

**Cost.** A driver that does not say so can have a stop undone by an old disk, as in 0.6.0. That release refuses the new field, so the checks' clients give it in an empty offer of its own.

**Test.** The story [`a_driver_written_for_the_last_release_gets_no_failsafe_after_a_reboot`](../../testbed/checks/bugs/tests/core/a_driver_written_for_the_last_release_gets_no_failsafe_after_a_reboot.py). And `a_client_that_has_not_said_that_it_knows_ended_is_written_the_failsafe`.
