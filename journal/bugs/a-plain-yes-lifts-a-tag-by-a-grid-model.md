# A grid model lifted a tag under a plain `--yes`

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** `deploy --grid DIR --yes` changed a cell that a tag's rule reads, and the tagged inverter started, with no word of the tag. So did `grid put`, with no `--yes` at all. The same deploy is refused if it also names the unchanged program.

**Cause,** by reading. Only the preview finds such a loss. `Guard::review` (`crates/cli/poletop/src/guard.rs`) skips it for a grid model with `--yes`, and `grid put` (`commands/grid.rs`) never has one.

**Fix.** The keepers [compare where the fact holds each device](../naming-what-a-change-ends.md#a-rule-that-still-reads-a-tag), before and after any deploy, patch, rollback, promotion or removal. That needs no preview and no reading.

**Test.** The story `a_plain_yes_lifts_a_tag_by_a_grid_model`, in `testbed/checks/bugs`. The Rust test is `a_grid_model_may_not_take_a_device_from_under_a_tag_but_may_remove_it`.
