# The MQTT driver went deaf in four ways, and could be made to hold 256 MiB

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. A review by another model found the last.

**How it showed.**

1. A broker that was starting refused the subscription, and the driver never asked again.
2. On a link of 512 kbit/s, 800 retained messages took 13 s. The driver hung up after 10 s, connected again, and so on for ever.
3. `--print` had the running driver's `client_id`, so the two threw each other off, and half of all messages were lost.
4. OPC UA leaves out a `StatusCode` that is good. With `valid.StatusCode = 0`, every good message withdrew its reading, and nothing said why.
5. A message was held whole before its length was checked. A retained one came again at each start.

**Cause.** The second and the last were in `rumqttc`'s event loop. It hangs up when a ping's answer is late, whatever else is arriving, and its only way to refuse a long packet is to end the connection.

**Fix.** The driver has its own loop over that library's packets (`mqtt/src/link.rs`). Any byte shows that the broker is alive, and a long packet is skipped as it arrives. Refused filters are asked for each second, while the others are read. `--check` and `--print` add to the id. A quality may be absent if the good one is 0 or `false`. Any other that is absent still withdraws the reading, and is now named in the log and by `--print`.

**Not chosen.** Clearing the library's flag at each message cures the slow link, but not for one long message, and saves no memory. Taking every absent quality for good would let a misspelt field pass all bad values. That risk is now run only for 0 and `false`.

**Cost.** A broker that allows only exact ids must allow two more, for `--check` and `--print`.

**Tests.** `a_huge_message_is_passed_over_and_never_held`, `a_quality_may_be_left_out_only_if_it_is_zero_and_any_other_is_asked_for_by_name`, and the stories `refused_subscription_is_never_asked_for_again`, `retained_messages_on_a_slow_link_keep_the_driver_reconnecting`, `mqtt_print_takes_readings_from_the_running_driver` and `good_readings_with_no_quality_field_vanish_in_silence`.
