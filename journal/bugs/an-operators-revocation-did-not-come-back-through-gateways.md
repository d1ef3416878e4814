# An operator's revocation did not come back through the gateways

**How it showed.** Every controller was a keeper. An operator was revoked after the backup. After the loss of every keeper and a restore, that profile worked again.

**Found by** the model that made the revocations of nodes come back that way.

**Cause.** Only slices had it.

**Fix.** A site's first host leaves these revocations with its first gateway, in the file `data/revoked`. The gateway shows them when its hosts lack its assignment, and when revisions leap.
If the slices that witness one are only on keepers and have no gateway, one that has is added.

| other option | why not |
| --- | --- |
| In each assignment | It adds 500 bytes for each to every change at every gateway, and changes the hash of slices that are already sealed. |
| Draw the witnesses only among sites with gateways | On a small grid all revocations then have the same ones, which hides a reused revision. A test showed that. |

**Test.** The story `an_operators_revocation_does_not_come_back_through_gateways`.

**Cost.** One host decodes each slice once more, unless it is strained. The gateway may have the revocation only at its next check-in, 20 s later.
