# `put` said only "Saved" of a tag that an area could not get

**Found by** a tester (a model) who wrote none of the code. An area that is cut off runs on by the plan that it has, so it could close a switch that a crew had just tagged, and the crew was told only that the tag was saved.

**Fix.** After the save, `put` and `delete` survey the sites whose slices have changed, and name each device whose plan has changed and whose gateway does not answer. No message is new.
`--wait` repeats that until every such device follows the change, and exits with 4 if the time runs out.

| option | why not |
| --- | --- |
| A headcount, as for an override | It asks every gateway of the grid for what concerns one feeder, and needs a new kind of subject. |
| Always wait until it is in force | Every `put` would take the rollout's time, and up to the deadline while any gateway of the feeder is dead. |
| Exit with 4 by default | One dead gateway would fail every script that puts a fact on its feeder. |

**Limits.** A device counts if its scope's plan has changed, so a tag under a feeder-wide rule names that whole feeder's silent devices. A `put` that changes no plan, such as of a row that is in force, asks nobody unless it has `--wait`. Then it waits for every device, so any dead gateway makes it exit with 4.

A second tester found that such a repeat had exited with 0, and so had a switching that brought a silent device under an override. After a switching, each device that an override bounds now counts too.

**Tests.** `put_says_only_saved_of_a_tag_that_an_area_cannot_get`, `a_repeated_tag_hides_that_its_switch_is_out_of_reach` and `put_waits_for_no_override_that_its_switching_brings`.
