# A plain `--yes` lifted a tag while its inverter was cut anyway

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A tagged inverter was also at 0 for a high voltage. A text in which the tag's rule gave 10 was saved on a plain `--yes`, with no word of the tag, and the inverter started when the voltage fell. At a normal voltage it is refused.

**Cause,** by reading. `released` (`crates/control/inspect/src/released.rs`) looks only at setpoints that would move on the readings of the moment.

**Fix.** The keepers [compare where the fact holds each device](../naming-what-a-change-ends.md#a-rule-that-still-reads-a-tag), before and after any deploy, patch, rollback, promotion or removal. That needs no preview and no reading.

**Test.** The story `a_plain_yes_lifts_a_tag_while_its_inverter_is_cut`, in `testbed/checks/bugs`. The Rust test is `a_rule_that_still_reads_a_tag_may_not_let_its_device_go`.
