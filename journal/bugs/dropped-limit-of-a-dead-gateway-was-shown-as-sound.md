# A dead gateway's dropped output was shown at its fail-safe, as sound

**How it showed.** A gateway died, and its inverters stayed at 8 kW. After a deploy dropped `limit`, SCADA, `watch` and `why` gave 2 kW as valid.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** With no report, the planned fail-safe stood in for one, unmarked.

**Fix.** A dropped output's value is sound only by its gateway's word, as any other is. Without that it is in doubt in `watch`, invalid in SCADA, presumed in `why`, and left out in the console.

**Cost.** It is in doubt too once its gateway has restarted, or has no other work.

**Test.** The story `dropped_limit_of_a_dead_gateway_is_shown_as_sound`, which failed before.
