# A later schedule overtakes a tag after a cut

**How it showed.** While an area was cut off from the keepers, an inverter at 0 was tagged, and then its schedule was raised. On the area's return it had 5 kW for about a second, after four cuts of four. With no cut it had that for 0.45 s while its pole was dead, and for 1.25 s while another gateway was. The deletion of a tag likewise overtook a lower schedule, for about 10 ms.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** By reading: rows and slices travel and take effect apart. Only a lift waits for the changes that were saved before it.

**Not fixed.** The story `later_schedule_overtakes_a_tag_after_a_cut` shows it.
