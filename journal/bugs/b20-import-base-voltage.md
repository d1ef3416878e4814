# B20: `import` took a wrong base voltage, and left things out with no warning

**How it showed.** With a level missing from `VoltageBases`, a service line got a thousandth of its impedance. `loadmult`, fixed taps and a
second source were ignored.

**Found by** a review.

**Cause.** OpenDSS gives each bus the nearest base that is listed, and the importer believed it.

**Fix.** A live bus that is more than a quarter off its base is refused. The other three are reported.

**Cost.** Such models must be given their missing level.

**Test.** `what_a_grid_cannot_hold_is_reported_and_a_missing_base_voltage_is_refused`. The first case is now refused.
