# One IEEE 2030.5 client hid another's over-voltage

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** While an aggregator sent a backlog, other homes' posts got 201 and were dropped. And a client that declared a meter with another's mRID had all that one's posts refused.

**Cause.** Each gateway had one queue of 20,000 reports for all its clients. Meters' mRIDs belonged to whoever posted them first.

**Fix.** A post is worked into its own device's telemetry before it is answered, and the gateway takes its samples from the newest. Each device's last sixteen responses and posts also wait for it, since it takes two readings to show that a device disobeys. An mRID means something only within its own point. I first dropped the refusal altogether, but the conformance procedure S-ALL-05 wants it when a point is changed to have another's meter. So that alone is refused, once, and never if the post has a reading.

**Cost.** Posts are worked out on the clients' threads, under one lock.

**Tests.** The stories `an_aggregators_burst_drops_other_homes_readings` and `one_client_takes_anothers_meter_and_hides_its_over_voltage`, and `two_devices_can_have_meters_of_one_name`.
