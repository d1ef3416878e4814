# A returning gateway takes an `--at-least` before an earlier `--at-most`

**How it showed.** While a gateway was cut off, an `--at-most 0` was saved and then an `--at-least 4`. On its return it raised the inverter from its fail-safe to 4 kW for a round trip, after five cuts of six.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A host names the newest piece that it owes first. A gateway takes each piece at once and writes its fail-safe within the new bounds, though it is owed more. Only lifts wait.

**Not fixed.** The story `returning_gateway_takes_an_at_least_before_an_at_most` shows it.
