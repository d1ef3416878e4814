# After a restore, changes were called saved and did not take effect

**How it showed.** There was no command, so a backup was a copy of the keepers' disks. Keepers cannot tell that from a power cut. If the
poles with the later changes were off, they used those revisions again, and [the poles kept the lost ones](n-restored-keepers-reuse-a-revision.md).

**Fix.** `poletop backup` and `poletop restore`. The keepers are now *told*, by an administrator's signed change.

## Where a restore happens

| | |
| --- | --- |
| Offline, by writing each keeper's disk | Needs a visit to every board, and a second way into the log. No signature is in the history. |
| **As a change, through the log** | One path for a running cluster and an empty one, since keepers with empty disks already form a cluster. It is judged, compiled, saved, repeated by its id and rolled back as any deploy is. Moves make holders. |

Its cost is the limit on a request, so at most 32 MiB of the archive goes back.

## Being newer than what nobody has heard

A pole that is off may have any later revision.

| | |
| --- | --- |
| Begin a generation of a billion, as a revocation does | Nodes count signed revocations to admit one. A lost revocation and a restore would then both be generation 1, and the pole that knew the revocation would lose it in silence. |
| Revisions from the calendar, under the administrator's signature | Sixteen digits, a new rule of admission at every node, and the same silent loss. Not built. |
| **Leap within the generation, and answer any higher revision when it shows** | A lost revocation is always *higher*, so its slice comes to the keepers by the way that exists. |

The leap is to the next million, and ten more for each second since the backup. Without the seconds, restoring one backup twice gives the same
numbers twice. Permits leap alike, by an offset in the ledger, since Raft's index can leap only at a founding.

When a higher revision does show, the keepers log the loss, take back the slice's revocations, and plan again above it, with no operator. That must
not hide a *later* loss. No number tells the two apart, since either may be a revocation. But within one era nothing saved can be lost, so the rule is:
a restore answers losses only in the era in which it was saved. A mark in every slice would last longer, and would have changed their form.

## The revocation that the leap hid

An operator's revocation does not begin a generation. So a pole that was off comes back with it in an *older* slice, which is replaced at once. The
leap had made worse what it was to mend: before, that slice would have been newer. Now a controller whose slice is replaced across a leap, by one that lacks
a revocation, shows the old one to the keepers (`stock/forgotten.rs`). The general rule is that only a signed order ends a signed order, and that nodes
tell restored keepers of theirs. Overrides will need the same, and this should then merge with it. Making operators' revocations begin a generation would do too, and
would change the documented revisions.

Keepers take back no revocation whose signer has been revoked, and do not say so, so the showing needs an end. At first that was twelve times, which lost the revocation
if the keepers were away for a minute. Now only showings count whose poll a keeper's board has answered. That keeper passes the revocation on until a leader logs it.

At first the old slice was then only in the pole's memory, so a restart before any keeper had heard lost it. Looking for siblings found three more:
only the pole's *own* site was looked at, though a standby's copy may be newer; a site that the restored plan drops was forgotten unread; and a second
restore's loss was ignored while the first was being shown. One rule now covers all four: **no slice from before a leap is thrown away until a newer one
has all its revocations.**

| where it waits | |
| --- | --- |
| In its own file, by not storing the new slice | No new file. But the pole would restart on a lost plan, for ever if the keepers will not have the revocation. |
| Among the old plans that are still in use | That list is written up to half a second after the slice that replaces it. |
| **In `slices/evidence`, synced before any other write** | If that write fails, the others wait, so the disk is merely old. |

That was half of it. An outside check restarted the *keepers* just after a restore, and lost the revocation in two runs of four, with the evidence safe on two
poles. Keepers took one back only during a loss or in the era of the restore, and a restart of them all begins a new era. That limit was meant for answering losses,
and a revocation needs none: it is signed, and nothing undoes it. So it is now taken back whenever it is shown. And an answer does not prove that a leader has logged it, so
after twelve the waits double, and the showings never quite end.

## Gateways

- A running gateway asks for no new permit. One that had its first after the backup would not have been made a holder at its next move. So restored keepers count
  every gateway of the model as a writer.
- Keepers that have lost their log cannot know of a move since the backup. [A roll call](n-two-writers-after-a-restore.md) answers that.

## Copies of disks

Those are still found out only by a poll. The wait of 5 s before a differing peer is asked now counts from the plan's publication, and not from a first poll
that a second must follow. A pole that happens to poll a keeper's board in mid-deploy is now asked for one slice, after the busiest moment. That cost was not measured.

## On real processes

The cluster of the ca7f9eb1 fixture, which has a replaced keeper, lost every keeper's disk after a revocation and a put that the backup lacked. It was restored
with the poles running, with a former keeper's old disk left in place, with today's keepers listed in `node.toml`, with the poles off, and with the poles off and a
gateway revoked too. In the last two the poles had the restored revision and every revocation about 1.4 s after they started.

**Tests.** `keeper/tests/cluster/restoring.rs`, and on real processes `poletop/tests/stored/backup.rs`.
