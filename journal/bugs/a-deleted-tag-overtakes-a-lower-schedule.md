# A deleted tag overtakes a lower schedule

**How it showed.** While an area was cut off from the keepers, a tagged inverter's envelope was lowered to 0. The tag was deleted just after the link returned. The inverter had 5 kW for about 10 ms, after six cuts of ten.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Slices and bundles travel apart. A host that has the bundle has a new plan wait for its rows, but this host did not have it yet.

**Not fixed.** [The other order](later-schedule-overtakes-a-tag-after-a-cut.md) is cured by a number in the bundle. A slice cannot name the last save in that way, since it must be the same whenever it is sealed.
To hold each slice back until its host has every bundle would put a crew's tag behind a day of envelopes, which on a narrow link takes many seconds.

**Test.** The story `a_deleted_tag_overtakes_a_lower_schedule`.

**Since fixed by [manifests](../manifests.md),** which have replaced any waits and unit tests above. A slice now comes with a manifest that names its bundle, and raises nothing until that is here.
