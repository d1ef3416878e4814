# A late frame was kept because its host was still sending

**Found by** the model of the choice of frames, whose property "a late frame gives way to the freshest" failed.

**How it showed.** Among weak or dark gateways, a node kept an old frame though a twin's was up to 300 ms younger. That shortened leases.

**Cause.** The rule that keeps a node to one host, while proofs of order are slow, came before the rule for late frames. It looked only at when the held frame had come, and not at how old its readings were.

**Fix.** A node keeps to a host only while that host's frame is not late.

**Tests.** `the_choice_holds_between_two_hosts_of_a_calm_scope`, with its property as it was: one round of frames is enough.
`under_a_cap_on_three_levels_an_inverter_takes_over_three_new_values_a_second` still passes, so the rule's gain is kept.

**What was tried first.** The property was loosened to three rounds, and the strict one was kept as a known issue. That was no fix, and it is undone.
