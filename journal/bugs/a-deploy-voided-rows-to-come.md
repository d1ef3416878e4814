# A deploy voided a schedule's rows to come

**Found by** a tester (a model) who wrote none of the code. It is part of row A6 of the list of `a79917ef`.

**How it showed.** A program that dropped a schedule, added a column to it or narrowed its range was saved unasked, and tomorrow's envelopes counted for nothing.

**Cause.** The guard looked only at facts. It runs in the compiler's process, which is not sent the rows.

**Fix.** Once a deploy has compiled, the leader checks it against the rows on another thread, and refuses it without consent. Asking by the two texts alone would have stopped the promotion of a shadow whose new column is saved already.
The preview cannot list it, so the refusal names `--yes`.

**Tests.** `a_deploy_that_voids_rows_to_come_needs_consent`. **Cost.** A change of a schedule's declaration reads its rows once.
