# What a gateway believes, and how its versions survive

**The problem.** The gateway is now the only thing between a lying or confused controller and the equipment, and it may come back from a power
cut with an old disk or none.

## Assignments

A gateway must know its hosts, its outputs, their fail-safes and the revision, and must take none of that on a pole's word.

| option | why not, or why |
| --- | --- |
| Give it the site's whole slice. | A slice has every circuit, and can be a megabyte. The gateway would need the engine only to check it. |
| Have the keepers sign one assignment for each gateway. | Lakeshore has 10,000, so every deploy would sign and spread ten times as many things. |
| **Seal the root of a Merkle tree of the site's assignments, with the slice.** | There is still one signature for a site. Any host can cut out a gateway's excerpt with its proof. |

A gateway has no circuit. Evaluating local rules there would save two hops for volt-var, but it would put the engine, and a second way to form a
cut, in the one component that has to be trusted. We did not build that.

## Versions

A version is a boot number times 10¹⁰, plus a count of writes. At each start the gateway asks its hosts for the boot records that they have saved, takes
a number above them all, and writes nothing until that is saved in two places. Records carry a tag made with the gateway's own secret, so a stolen
host cannot make it skip to the largest number.

It also waits one lease, 2 s, before its first write. By then everything that its last start wrote has lapsed, so nothing is actuated twice.
That is why every run now takes 2 s to start.

We rejected the wall clock, since no promise may rest on one, and a counter saved at every write, which would wear out the flash.
[The model check](model-checks.md) then showed that a version was not enough: with an old disk and a host with an old slice, the *revision* could
fall. The boot record now has the revision too.

**A limit.** Versions belong to a gateway. A device that a new grid model puts behind another gateway starts a new series.
