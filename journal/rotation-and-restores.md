# What must outlast a restore is signed again by a key that counts

**The problem.** Keepers that have lost their log take three things back from the field: overrides, lifts and revocations. They believe none on the word of a retired key, since a thief may have it.
After a [rotation](keys.md) only the overrides were sealed afresh. So a restore from an older backup could bring a lifted override back, or lose a revocation. We knew by reading the code.
The same held after revoking the substation controller that had sealed a lift, or the administrator who had signed a revocation.

**The rule.** A signature that no longer counts is replaced by one that does, and only for what the keepers' ledger has. Nothing is ever believed on the old one.

## Lifts

Only the last option was built. The others fell on paper.

| Option | Why not, or why |
| --- | --- |
| Go on obeying a lift that was taken before the floor | A thief's lift at one gateway would keep a crew's override from it for good. |
| The keepers seal every lift afresh, and push them | They have every lift since the grid began, in no order, and do not know where each went. A gateway keeps only its last 16. |
| Slices list the lifted subjects | That puts them on every controller's disk. But ten overrides a day add 29 kB a year to each slice. |
| A void lift travels upstream as proof that it needs renewing | A controller with an empty disk knows no floor, and would obey it. |
| **A node keeps a void lift, with no effect, and asks for it** | Built. The question is the existing `Stock { lacks }`, and the gateway's disk has the same format. A keeper seals the lift again if its ledger has it. |

A node first asks after 1.5 s. Each controller passes questions on once a round, 256 at most, and hands the lift down when it comes. Nobody answers for a thief's lift,
so after 16 tries the wait doubles, up to 96 s. Nothing is sent unless some lift is void, and those count among the lifts that a node keeps. A second reader looked for a more general rule, and found none.

## Revocations

Keepers cannot sign these, so an administrator must.

| Option | Why not, or why |
| --- | --- |
| Believe a retired key's revocation in a slice whose seal counts | Five lines. But whoever had an old administrator's key and one stolen board could revoke anyone, by faking a loss. |
| The floor's statement lists the revocations that it upholds | It changes the stored form of a floor. Restored keepers that retire the key again keep their own floor, which upholds nothing, so a second restore loses the revocation. |
| Repeat each revocation as a change of its own | Each plans the whole grid. |
| **One change, `sign_again`, replaces up to 100 signatures** | Built. `rotate retire`, `revoke --operator` and `restore` save it if the status lists any. Taking revocations back is as strict as it was. |

It follows the floor, so that shutting a thief out waits for nothing. It costs one more plan of the whole grid, but only if the key had signed a revocation. The command
succeeds only once both are saved, and repeating it finishes the job.

The keepers choose the text that the command signs. So it signs only revocations, and only those that two keepers list. Two stolen substation keys that can answer at the keepers'
addresses could have a false one signed. To use that, the thief would still need a substation key that counts.

## What cannot be told apart

- **A lift that no key that counts has sealed.** Every node that has it is out of reach from the floor until the keepers lose their log. A gateway then sees just what it would after a thief's lift, and the override stands until it is lifted again.
  That is `known_issue_a_lift_that_only_a_retired_key_has_sealed_outlasts_the_keepers_log`. Lifts in slices would make it rarer, since more nodes would have them.
- **A revocation whose key is first retired while the keepers have lost it.** Nobody could sign it again, and it looks just like one by a thief.
  That is `known_issue_a_revocation_comes_back_though_its_key_was_first_retired_while_it_was_lost`.

Two things are merely not done. A gateway keeps 16 lifts, with or without a rotation, so a backup from before the seventeenth last can bring that override back. And a backup that has a revocation
under its old signature puts that signature back. If the floor comes back only after the restore has ended, the revocation is in force, but kept the old signature until [that was fixed](bugs/a-restore-put-a-void-signature-back.md).

`cargo test --workspace --test sunspec keys::` repeats both cases on real processes.
