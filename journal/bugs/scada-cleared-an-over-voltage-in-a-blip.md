# Under a long lease, SCADA cleared an over-voltage when a link broke for a few seconds

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `lease 10 min`, the gateway with 1.08 per unit fell silent. The rules went on cutting for it, while SCADA and `watch` gave the peak as 1.0, valid and not in doubt.

**Cause.** A host told the keeper only whether it had heard a silent gateway within 6 s. After that an `optional` reading counted as missing, whatever the lease.

**Fix.** The host says how long the gateway has been silent, and the keeper holds that against the longest lease of the programs that read the input.

**Test.** The story `scada_clears_an_over_voltage_in_a_blip_under_a_long_lease`.

**Cost.** What rests on a dead gateway's optional reading is in doubt for a whole lease. A survey has a few more bytes for each silent gateway.
