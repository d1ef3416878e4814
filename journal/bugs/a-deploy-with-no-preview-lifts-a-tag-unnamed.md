# A deploy with no preview lifts a tag unnamed

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** When no preview comes within 5 s, a plain `deploy --yes` of a program in which a tag no longer wins is saved, and the tagged inverter gets full power.

**Cause,** by that engineer's account. Only the preview finds that a tag which is still read would lose its effect, and the keepers do not require one.

**Fix.** The keepers [compare where the fact holds each device](../naming-what-a-change-ends.md#a-rule-that-still-reads-a-tag), before and after any deploy, patch, rollback, promotion or removal. That needs no preview and no reading.

**Test.** The story [`a_deploy_with_no_preview_lifts_a_tag_unnamed`](../../testbed/checks/bugs/tests/core/a_deploy_with_no_preview_lifts_a_tag_unnamed.py). The Rust test is `a_rule_that_still_reads_a_tag_may_not_let_its_device_go`.
