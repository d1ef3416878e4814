# With two areas, a restore lifts a lost tag unasked

**How it showed.** A tag was saved in the second area after the backup, and every keeper was lost. In about half of such losses the empty keepers never heard of that revision. A restore then asked nothing, and the tagged inverter went from 0 to 100 kW. With one area it showed in none of 16.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 1.

**Cause,** by reading. Once an empty keeper's board has a slice of its own area, it asks for no newer one. And `restore` takes the highest revision that was seen as proof that nothing is undone, though it is only a lower bound.

**Fix.** A keeper's board always asks for a slice that is newer than any it has seen. And before keepers with a loss save a restore that was not confirmed, the leader asks
every area's depots what they have, as it asks some controllers before a first deploy. An area that does not answer within 2 s is passed over.

**Test.** `a_keepers_board_asks_another_area_for_a_newer_slice_though_it_has_some_of_its_own`, `a_restore_waits_for_an_area_that_has_a_later_change_than_the_one_that_showed_the_loss`, and the story `restore_still_lifts_a_lost_tag_of_another_area_unasked`.

**Cost.** Such a restore takes 1 to 5 s longer.
