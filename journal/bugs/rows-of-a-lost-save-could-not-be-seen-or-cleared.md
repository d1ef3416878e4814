# Rows of a lost save could not be seen or cleared

**How it showed.** A schedule had its first rows after the backup. After a restore the gateway still followed them, while `poletop schedule` listed none and `--clear` was refused.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Both went by the keepers' rows alone.

**Fix.** A declared schedule can always be cleared. A gateway that follows a later save than the keepers' says so in its report, and `status` names its devices in a line `LOST`.
The keepers do not take the rows back: a gateway's disk has them without their seal, so one stolen gateway could write any.

**Test.** The story `rows_of_a_lost_save_cannot_be_seen_or_cleared`. **Cost.** In a roll call, a gateway with rows takes one more permit.
