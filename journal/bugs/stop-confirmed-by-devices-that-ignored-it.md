# The stop was confirmed by devices that had ignored it

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O1 of the list of a79917ef. `poletop stop` said "4 of 4 devices have confirmed it" of inverters that acknowledged the write and
kept their limit, clamped it, or showed it and went on producing. `overrides stop` repeated that for 5 s.

**Cause.** A driver reported an "arrival" when it had no more requests to send, which is just after the acknowledgement, and it gave the value that
was asked for. On the socket, sending the line was enough. The keeper then gave a finished count to whoever asked next.

**Fix.** Drivers report `Evidence`: what a poll after the write has read, and the device's power if that is above it. The gateway turns that into a
`Standing` by the bounds of the override that is asked about, and only *seen* is counted. Power that stays above a limit for 30 s makes the output
*unsupported*, which `status`, `watch`, SCADA and the history already read. A count ends once it is final.

**Test.** `a_device_that_ignores_refuses_clamps_or_disobeys_the_stop_is_never_seen_to_have_it`,
`a_client_is_seen_to_have_the_stop_only_once_it_has_read_that_back` and `power_is_blamed_only_if_neither_a_ramp_nor_its_meter_explains_it`. The second
caught a mistake in the first draft, which judged a new power with the old limit for an instant.

**Cost.** A confirmation takes one more poll: 200 ms, or up to 10 s for a slow device. A socket client that says nothing of what it holds no longer
confirms. The protocol is `poletop/8`.

**Not done.** An inverter that obeys only when its switch is cycled is named, and is not cycled. Switching a limit off under a stop is a write beyond
the override, and an inverter that ramps slowly looks the same.
