# A narrowed rule drops a row's effect unasked

**Found by** the authors of [the guard on facts](w08-a-rollback-lifted-a-tag.md) and of [that on stale deploys](w09-one-deploy-undid-another.md). It is row K83 of the list of `a79917ef`.

**A deploy that names no revision, or had no preview.** No fix exists that keeps clients working. A file that is meant to replace another's deploy, and one that was edited in ignorance of it, are the same request.
The keepers could only refuse both, and the API has always let a client leave `based_on` out.

**A rule that still reads a fact, and no longer applies to one row.** The deployed program is obeyed, so this is a missing question and not a wrong value. In general it is undecidable.
A deploy now asks if a rule that needs a fact with put rows has gained a condition: an atom, a literal in one, or a comparison. Other names, thresholds and arithmetic ask nothing.
A condition that is added in a view further on is still found only by the preview.

| option | why not |
| --- | --- |
| Ask whenever a rule that reads a fact with rows has changed in any way | Nearly every deploy would need `--yes`, which then also waves the real losses through. Scripts that work today would be refused. |
| Compare the skeletons, with and without each row | It finds `F != "f1"`, but not a test on a reading. It grounds the whole grid twice for each row, at the keepers. |
| Try other readings in the preview | No finite set of readings shows that a row can never matter. |

**Test.** `a_rule_that_no_longer_applies_to_a_saved_row_needs_consent`. It was expected to fail, and has gained a literal and a rule that only changes its names.
