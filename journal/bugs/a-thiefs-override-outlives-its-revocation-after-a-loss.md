# A thief's override outlives its revocation, after a loss of log

**Found by** comparing the documents with the promise that nothing a thief sealed outlives its revocation. [Taking back a lost override](retiring-keys-dropped-a-lost-override.md) had narrowed it. **No fix exists.**

**Why.** Take two runs. In one, the keeper s1 seals a crew's override, which reaches one gateway. That goes dark, the log is lost, and s1 is revoked. In the other, s1 is stolen and its thief seals the same bytes for that gateway,
before the same events. Every surviving disk and message is the same in both. The first needs the override to stand, and the second needs it to end. Lifting a crew's is the worse mistake, so it stands, with an alarm.

**What was weighed.** The operator's own signature in each piece would tell the two apart, but a thief can replay one, and no stored piece has it. The piece's generation is the thief's to choose.
Believing only gateways that have had no permit since the loss would narrow it, but a dark gateway can get its permit before it hears of the revocation, and would then lose a true override.

**Test.** `known_issue_a_thiefs_override_ends_with_its_revocation_though_the_keepers_have_lost_their_log`.
