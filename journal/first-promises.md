# The limits of the first design

Until commit `88b231a`, a host *held* a site, a standby *took it over* when heartbeats stopped, and a device fenced out the old holder. `docs/promises.md` grew a line for each
case in which that was slow. This is that list. It does not describe the present design, in which any host may compute a site, but each line is a case worth trying again.

These concern promise 1. A device that misses it is in fail-safe or on a fresh setpoint, so the others stand.

- On harsh links (200 ms, 10% loss) a burst of loss can cause a fail-safe at any time. There the check asks only that a
  device be right at some moment in the second before the deadline, and again in the last 5 s of the lull.
- On harsh links a scope of more than 64 sites **does not keep promise 1**: it is mostly in fail-safe. `explain` says so.
- A controller that is starved of CPU misses it: 18 of them on one core with 300 busy loops did (`journal/arm.md`).
- On links worse than that, such as mesh radio, convergence is neither promised nor checked.
- On harsh links, if a pole that has just restarted has the only copy of a slice, convergence can take a second or two more than the 5 s allowed:
  in [one such case](swamped-poles.md), one time in twenty.
- A long enough burst of loss on harsh links, or packets held back at each hop of a tree of two levels, can outlast a lease, and promise 2 then wins. The search has met
  a few in 100,000 seeds each time that the timing changed.
- **One benchmark run on harsh links broke a promise, and we do not know why,** nor for sure which.
- A scope so deep that `explain` says the deadline is not met can lapse now and then, even on standard links.
- A device or an output that a deploy removes keeps being driven for 3.5 s after its site has the new slice, since the site cannot tell it from one that has moved.
  Its old fail-safe may be written for some seconds more.

These concern the deadline, while a failure lasts:

- If an area splits, a feeder that straddles the two sides goes on with stand-ins. That needs a host of each of its sites on each side, standard links, and one device link for each site.
  Otherwise it may fail safe until the split heals.
- A holder waits up to 1 s for its standbys to get a new slice. If none has by then and the holder fails, they cannot write until they have it.
- On links that hold packets back, a cut is noticed later. With one in four held for up to 400 ms, about one reaction in 2,300 that begins with a cut takes just over 1 s.
  On real processes two takeovers have taken 1.1 and 1.2 s to their first write, with no lease lapsing.
- [One-way cuts](one-way-cuts.md) of several of a site's hosts at once can cost a fail-safe of up to 2 s. On harsh links, a substation controller that is heard but does not hear can cost one for as long as that lasts.
- If a standby that holds a site is itself cut off, with the site's head, the next takeover has taken about 1 s. That was before a holder that reaches nobody could be replaced at once.
- A deploy to the whole grid doubles the work for a moment. With 1,000 controllers on one machine that has no CPU to spare, a new grid model has caused fail-safes and reactions of 2 s or more, in runs that were void.
  In simulation none of 1,185 takeovers at such a moment took over 634 ms.
- A standby writes a new slice to disk up to 4 s late. If a site's home is dead and its whole area loses power in that time, the site needs a keeper.
- On harsh links a queue of 25 changes takes the keepers about 4 s, and at worst 12.
- On harsh links the target is 1 s at p99, and single reactions near a deploy or a restart take longer.
