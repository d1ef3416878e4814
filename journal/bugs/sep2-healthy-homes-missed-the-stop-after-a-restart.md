# After a restart of the IEEE 2030.5 server, healthy homes missed the stop

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** An aggregator with one home in a dark area never read the controls of its others. And about a third of `py20305`'s subscribers lost a stop that was given while the server was down.

**Cause.** The server kept nothing. It hung up on each request for a home whose setpoints it had yet to learn, and that ended the aggregator's whole poll. Subscribers had to subscribe again, and were then notified of lists that had not changed. That makes this client discover its devices anew, and drop a control that comes meanwhile.

**Fix.** The server keeps what it has told each client, and its subscriptions ([the decision](../sep2-unknown-is-never-free.md)). A home in a dark area is told that again. With an empty disk its program is still answered, and only its default and its controls are not. A client is kept waiting for such homes for 4 s in a minute, however many it has. Lists of devices and of assignments are notified only when they change.

**Cost.** A client that subscribes to its devices at a new machine, without reading them there, is not told of a change from before.

**Tests.** The stories `one_dark_area_keeps_the_stop_from_an_aggregators_other_homes` and `a_subscriber_swallows_the_stop_after_a_restart_of_the_server`. In Rust, `sep2/tests/clients/restarts.rs` and `a_list_of_devices_or_assignments_is_notified_only_when_it_has_changed`.
