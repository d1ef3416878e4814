# Deliver a plan, and then let it begin

## The problem

A plan took effect by arriving. If the keepers died while it spread, some of a scope's nodes had it and others did not, and each output had to work out for itself whether to move.
[That grew](bugs/n-half-delivered-revision.md) a straggler flag in every frame, a wait that asked the keepers whether they had a leader, old plans on every disk, and a message to keep them there.
Four cases still left a feeder in fail-safe until a keeper was back, since a node that restarted or lost its disk could get only the newest plan.

## Options

1. **Keep old plans better.** Hosts would hand out old assignments, and depots would stock old slices. Two tries at that had been dropped. It adds a case for each kind of loss.
2. **Give each node its whole scope's plan,** so that whoever has begun can finish. A grid-wide scope would be on every pole. Not built.
3. **A sealed activation, whose revision rides in every frame.** It needs a signature, a frame field, and work in the keepers' log.
4. **An activation with no seal.** Each note already names its plan, each check-in its revision, and each offer its slice. Any of those shows that a revision has begun. The slice is sealed and its change is saved,
   so a liar can only make it begin early, which is what used to happen always. This was chosen. No keeper's code changed, since it is all in the controller on a keeper's board.

## How it works

[keepers.md](../crates/control/keeper/README.md#delivery) has the rules. These are the reasons for them.

- **A pending slice is only a cache.** It lies on a *shelf*, apart from the slices in force, and is taken in by the same code as one from a peer. Polls and repairs deal only in slices that have begun, so a node with an empty disk cannot run one that has not.
- **It is harmless to forget that a revision has begun.** The slice is still on the shelf, and the first gateway or neighbour to speak begins it again.
- **A depot speaks for its area,** in one message for each revision. A keeper calls poles only if all their depots have been silent for two of its questions. The gap between questions grows with the change, by 20 µs a slice.
- **Every keeper delivers for itself.** Followers hand out slices too, and would otherwise begin a change that a dead leader had never sent. So no state passes from one leader to the next.
- **A site has one change under way.** Later ones are merged behind it, so a stream of saves cannot keep replacing a slice before it is confirmed. One queue for the whole grid would let a dead area delay every fact by 1.5 s.
- **The wait comes out of the rollout.** 1.5 s and then 3.5 s would leave none of the promised 5 for the assignment to come. So offers carry the change's age, and the assignment passes it on. A fixed rollout of 2.5 s would have cost every slow gateway a second.

## Spares

Two of the four cases had no copy left at all. Where both depots are keepers, a slice is on only two other boards, and those were down or wiped. So such a site has a spare on a third.

The first try put it on a host of a neighbouring site, since that is who shows a site a plan which it lacks. It failed for the poles that also host their parent, and a flat tree has no neighbours. It is now on the next controller of the area,
which offers it while it hears no keeper. Poles that have lost their disks are back about 5 s after the keepers die. A change waits half a second for a spare: with no wait, one draw in about 40 lost every copy.

## What it cost

Simulated, with 240 controllers on standard links, one run each. Times are from the request, and the two builds also differ by other work on the edge.

| ms until it is in force | before | after |
| --- | --- | --- |
| the first deploy | 2,201 | 2,201 |
| two deploys | 468, 508 | 942, 956 |
| four facts | 269 to 349 | 306 to 441 |

Each controller syncs one more file for a change. While any site has fewer than two living hosts, each change that reaches it takes 1.5 s longer, at all of its sites.

It is more code, not less: about 1,400 lines came, and 650 went.

Of 450 seeds from 20, 30 and 50 million, 8 failed before and 8 with the first version. Of 400 new seeds from 21.2 and 31.2 million, 2 failed with the last, both by late convergence.
One of those, 31205039, has 96 poles on harsh links. Five draws of its first half minute had 840 to 1,150 inverter-seconds of fail-safe, against 2,300 to 2,900 with the first twins.

## What went

The frame's straggler flag and the receipt's flag for it, the rollout's three states and its wait for a leader, the message `InUse`, old plans on controllers' and gateways' disks, and the rules for keeping those while cut off.

## What could not go

A change begins after 1.5 s regardless, so a living site can still lack the plan, if it is cut off from every copy. Counting it as dead would give short totals. So `is_half_delivered` and [`Reach`](bugs/n-new-plan-lacks-a-living-site.md) stay, and only turn such a value into a fail-safe.
The gateway keeps one deadline, since a host that merely stopped answering would leave a lease to run for 2 s more.

## Wrong guesses

- **That the age could travel with the slice alone.** A follower that is also a depot shelves its own copy first, with its own later start. A change was then in force after 5.2 s. The oldest age of any slice of the revision now counts.
- **That a change could wait 2 s, and leave its rollout 1.5 s.** A new plan waits 1.8 s for a dead gateway before it first answers. So while one area was dead, the outside check saw a healthy feeder fail safe for 0.3 to 0.8 s at every save. The wait is now 1.5 s, and no rollout is under 2.5 s.
- **That a gateway whose assignment is older than a plan is about to fetch it.** On harsh links one had not after 5 s, and a value lacked it (seed 31202784). A gateway now says that it lacks a plan whenever another plan is serving it, and no revisions are compared.

## A value that nearly came back

The outside check saw an inverter released under one revision, cut again under the next for 32 ms, and released again. The new plan's first answer was from before the news. Its value differed a little from the one that the output had left, so the rule against returns let it by.

Refusing every change on readings from before the last would keep a busy output on its old plan until the deadline. Freezing the old plan meanwhile would risk a lapse. So an output puts off only a move that would undo over half of its last change, on readings that may be older, and only while its lease and the deadline allow. That has since become [one rule for plans and hosts](bugs/n-lifted-cut-nearly-comes-back.md).

## Left open

- A gateway that moves, and reaches neither a controller with its new slice nor a keeper, counts as dead from the deadline.
- [A stream of facts on very slow boards](bugs/n-stream-of-facts-on-busy-boards.md) still costs a fail-safe. Those confirm a slice long before they have run it, so nothing is merged.
