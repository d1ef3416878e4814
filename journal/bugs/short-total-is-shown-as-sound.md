# A short total was shown as sound as a pole lost its gateways

**How it showed.** A pole was cut off from its gateways, and a standby took them over. In 18 of 62 cuts, `watch` and SCADA showed their optional
readings as absent, with nothing in doubt. This is row H5 of the list of a79917ef.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The standby was surveyed before it had taken over, so it asked no gateway. The pole's survey ended later, when it had not heard them for
one lease, and its word that they were dead was taken alone.

**Fix.** A host calls a silent gateway living, and so puts its readings in doubt, until three leases after it last heard it. That leaves one for the
failover, one for its own survey, and one for the age of the standby's.

**Weighed and left.** Asking the standbys again after the pole has answered would be exact. But a site with one unmetered bus always has a silent
gateway, so it would double the surveys of most poles, past the limit that protects their links.

**Cost.** When a gateway with optional readings does die, the rows that rest on it are in doubt for 6 s, where it was 2 s. It is a margin and no
proof: a standby that serves the gateways and cannot be reached from the keeper is still missed.

**Test.** `a_gateway_is_not_taken_for_dead_until_a_standby_would_have_shown_it_and_an_alarms_view_then_names_it`.
