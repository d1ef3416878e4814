# Recovering from a stolen substation controller

**The problem.** Any substation controller's key can seal a slice, and a newer revision always replaces an older one. A
thief sealed revision 2^64 - 1. After it was revoked, saves succeeded and did nothing, even after every board had restarted.
It could also seal a list of "revoked" honest controllers, and show the keepers a revision that made them leap beyond use.

Both designs below have revocations carry the administrator's own signature. They differ in how the thief's revisions end.

**Considered, not built: forget what the thief sealed.** Each node remembers who sealed what it holds, and on a revocation
drops that and every floor derived from it. Listing the floors was enough to give it up: the stock, the keepers' highest
revision seen, the slices that a holder keeps back, each device's last revision, and every peer's memory of those. Each
would need an owner and a way back down, and "a device's revision never goes back" would need an exception. An honest keeper
that is retired has sealed everything that runs, so "dropped, but still running" would have been one more state.

**Built: a thief cannot reach the next revision.** A node that knows of n revocations accepts revisions below (n + 1)
billion, and the keepers save the nth revocation as revision n billion, with every part planned afresh. The thief cannot show
all the revocations without showing its own. Nothing goes back and nothing is discarded: the revocation is an ordinary
deploy. The whole rule is `Revocations::admits`. The price is that revision numbers become long, and that each revocation
changes every scope's plan, where before it changed only the slices around them.

Three holes were left by that rule alone, found by asking what else the thief could write in a slice:

- A part could have a higher revision than its slice, and leave that at the devices. Such a slice is not opened.
- A slice names the sources of the next one, so a controller could be told to poll only the thief. Depots and the leader
  now repeat their offers until a peer polls them with a revision of the new generation.
- A high revision makes the keepers believe that they have lost their log, and they then refused `revoke`. They now save it,
  and hold back the slices until an administrator deploys. Another keeper's mere word for a revision is capped in the same way.

False addresses in a slice can still keep the keepers apart. That is a step in the operator's guide, and is not tested.

**Offers.** Offers are not signed, and the highest was always fetched first, so rising offers put off a fetch for ever. Two
rules that counted each source's failures fell on paper: whichever way a displaced turn is counted, the liar gains a turn for
each honest one. So after 10 s the sources simply queue. One liar can delay a slice by about 40 s, which is that and one turn.

`cargo test -p poletop-controller stock` and `cargo test -p poletop --test operator stolen` repeat these.
