# A sensor that changed gateway took other outputs back

**Found by** [the long search](../the-long-search.md), in about one seed in 900.

**How it showed.** A deploy moved an inverter to another bus, and nothing failed. Its neighbours' limits changed on a reading of its power that was up to 0.2 s older than that of their last write.

**Cause.** From one plan to the next, cuts are ordered by the gateways' stamps. Those order each gateway's frames. But both gateways read the moved device for a while, at different instants, and the new one's later frame had the earlier sample.

**Fix.** For 30 s after a gateway begins to read a device, or starts, its frames say under which revisions another gateway may have read that (`Frame::rewired_after`). An output leaves such a plan only on readings that are all from after its last write.
That goes for one that needs only its own gateway's readings, too.

**Test.** `a_sensor_that_changes_gateway_takes_no_output_back`.

**Cost.** About seven bytes in each frame of that scope for those 30 s, and up to one more round of readings before its outputs follow such a deploy.

**Not chosen.** Leaving the new gateway's frames unstamped needs no new field. But it does not cover an output that was last written on its own gateway's reading of the device.
