# Restoring every keeper can silently undo an operator's revocation

**How it showed.** A backup was made, an operator was revoked, and all the keepers were restored. No alarm was raised, and the revoked profile shut an inverter.
If a gateway's disk was then emptied too, its versions fell.

**Found by** a tester.

**Cause.** A loss is noticed only when a controller or gateway shows a later revision than the keepers have, and a change that alters no slice reaches none.
Promises 3 and 4 assume that one keeper's disk at most is old, but the loss should not be silent.

**Open.** No fix has been tried, and there is no test. A revocation of an operator could be made to reach some slice. Meanwhile [keepers.md](../../docs/keepers.md) says to revoke them again.

**Cost.** None so far.
