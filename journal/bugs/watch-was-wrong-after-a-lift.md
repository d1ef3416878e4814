# After a lift, `watch` showed 0 for a dropped limit that was at its fail-safe

**How it showed.** Row O9 of the list of a79917ef. The inverter had 2 kW.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The keepers stored a dropped output's value within the overrides of that moment, while its gateway went on following them.

**Fix.** The keepers store the declared fail-safe, and `watch` and `why` take the value from the gateway. Without its word they show none where an override forbids the fail-safe. The gateway keeps such an output on its disk until the lift, so a restart does not leave it at 0.

**Tests.** `a_lift_reaches_an_output_that_was_dropped_under_its_override_though_the_gateway_has_restarted`, and the story `watch_wrong_after_lift`.

**Cost.** Looking at a dropped output now asks its site.
