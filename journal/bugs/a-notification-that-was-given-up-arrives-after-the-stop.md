# An IEEE 2030.5 notification that was given up arrives after the stop

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A subscriber's link lost its long packets for 8.5 s as a cap was raised. It was then told the stop, and a few seconds later the older list of controls with 4 kW, and the older default of 1.5 kW. Nothing put that right in the next 5 s, and by the code nothing does until they next change. The receiver was the story's own. With a link that lost every packet it did not show in four runs, since that needs a connection that is already open.

**Cause,** by reading. `Courier::run` (`crates/control/sep2/src/notifier.rs`) drops a connection after `PATIENCE`, and the kernel goes on sending what it holds. The Modbus driver sets a linger of 0 and a user timeout against this. `note_delivery` (`subscriptions.rs`) then takes the later notification to be what the client has.

**Fix.** A notifier's socket has a linger of 0, so closing it drops what the kernel holds, in a crash too. It costs nothing. Bytes that have already left can still be late, as with any driver.

**Test.** The story `a_notification_that_was_given_up_arrives_after_the_stop`, in `testbed/checks/bugs/tests/equipment`.
