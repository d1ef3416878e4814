# With two areas, a restore lifts a lost tag unasked

**How it showed.** A tag was saved in the second area after the backup, and every keeper was lost. In about half of such losses the empty keepers never heard of that revision. A restore then asked nothing, and the tagged inverter went from 0 to 100 kW. With one area it showed in none of 16.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 1.

**Cause,** by reading. Once an empty keeper's board has a slice of its own area, it asks for no newer one. And `restore` takes the highest revision that was seen as proof that nothing is undone, though it is only a lower bound.

**Fix.** Not yet fixed.

**Test.** The story `restore_still_lifts_a_lost_tag_of_another_area_unasked`, in `testbed/checks/bugs`.
