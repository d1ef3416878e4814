# One budget of time for the whole tree

**The problem.** A gateway was given up too soon, which lifts a cut, or too late, which fails the healthy safe. Testers (models) who wrote none of the code showed eight forms of that at `d9c0dde5`.
One moment had answered two questions: when a frame stops dating the others' leases, and when its gateway counts as dead. Each exception that moved that moment for one of them was wrong for the other.

**The choice.** They are now apart. `host/waiting.rs` says when a frame goes, and `host/living.rs` whether its child is dead. Between the two the answer lacks the living, so outputs stay or tighten.

| a frame goes | its child is dead |
| --- | --- |
| at the `limit`, if the child is silent | once no host has a frame of it that counts, under any plan, |
| at the `last` age that could still save the others' leases, whatever the child replies | and it has left calls unanswered, |
| for 1.5 s, if it is silent and some output waits for younger readings | and the host has had witnesses since the first call. |

The second row at first held everywhere. On harsh links a living gateway's frame often reaches that age, and one draw of `poles_with_many_gateways_on_harsh_links_keep_their_leases` had 39 inverter-seconds of fail-safe.
So it does not hold in a long queue, or where the round trip is over an eighth of the lease. There a frame is kept until its child is silent, as before.

## The reserve of a long lease

It was 1.5 s at most. Where a gateway dies each second, every answer is as old as the limit, so the healthy had 2.4 s of a minute. It is now a third of the lease.

| option | why not |
| --- | --- |
| A quarter. | An answer would be as old as is allowed when it was made, so each gateway would need every one. The twelfth between a third and a quarter is the time between renewals. |
| A quarter, with gateways given up together on the beat. | It saves calm bytes. But a frame from just before the beat would count for only a sixth of the lease, and every site of a tree would have to keep one phase. Not built. |
| Call a gateway alive until its lease ends, though its frame goes at the limit. | In a large scope some gateway always would be, and no value could ever loosen. |

The beat has to fall with the limit, from 47 s to 29.5 under a lease of 60, since a gateway that is dark on the beat is still to have a sixth of the lease in which to come back.

## Younger readings, beside a frame that counts

A state's next jump needs readings from after its last, and a dark gateway's frame is older. Such a gateway used to be called dead after 1.1 s of asking, which is how a fact lifted a cut.

| option | why not |
| --- | --- |
| Keep the frame. | A trip would wait for up to 40 s. |
| Give it up for good, as one that lives. | One request would keep every output of the scope from loosening for 40 s. And a state could not tell a reset that is for want of the gateway from one that is not. |
| Date it anew, as the newest that any host has. | A twin that is cut off may have a newer one, so dates would prove no order. |
| **Set it aside, and take it back.** | The output hears the command with the frame, and then the same command on younger readings without it. If the two differ it stays as it is. |

Absence raises no floor, so the frame is in order when it comes back. At first the second command waited as one that is for want of a gateway, for longer than the frame was aside, and the latch was never released.

## Hosts that never had the frame

A twin says for how long its frame counts, and a controller tells a new tree what its old ones hold. The twin does not pass the frame on: that would outlive the revocation of whoever had carried it.

If every host has restarted, only the gateways remember. No host could rightly give up a gateway that an answer covered until that answer is late, so each output remembers its fullest answer, and believes no lesser one sooner.
That is exact only while no other gateway is dark, which is why hosts keep count as well. Two mistakes in it were caught by old tests. An old plan whose scope is smaller kept refreshing its full answer, and so belied the new plan past its deadline.
And a brief fact's plan was belied by the plan after it. An answer of another plan now shows nothing once its readings are from after this one began.

## Witnesses

A pole that hears one gateway and no controller cannot tell dead gateways from its own isolation. It pings its twins and its area's substation controllers at its second call, and needs most of the hosts or one substation controller.
Mirrors could have carried that, but a substation controller need not be a host, and an idle twin sends none.

A tester then killed all three substation controllers, which control must outlast. Two poles of four hosts were no majority, so one dead gateway kept its feeder in fail-safe for good. Half of the hosts now do, while most of the other children answer.

At first a substation controller needed no witness, since it is what outlasts a blackout. But [it can be the island](bugs/an-island-of-one-substation-controller-lifts-a-living-sensors-cut.md), so it now needs a twin, a keeper, another substation controller, or most of the other children.
My first try had it ask as a pole does, for most of the hosts and at its second call. Seven simulated tests of timing then failed, so it asks only if it has heard nobody for half a second.

## Trips, while a gateway counts as alive

A state or a `hold` output has no direction, so at first it took no command from an answer that lacked the living. That had lasted for a second or two, and now lasted for two thirds of a lease.
[A tester showed](bugs/a-dark-gateway-kept-latches-from-tripping.md) a latch that did not trip.

| option | why not |
| --- | --- |
| Let through what more readings could not undo. | That is the right rule, but needs the compiler to know which way each command leans. Not built. |
| Let a state leave its starting row, and not return to it. | Some latches start tripped. |
| **Withhold only the command that came with the loss.** | Any later one is for news, and is taken as it was before. |

## What is left

- If a dark gateway and a living one both hold a latch, and a deploy has come, the latch is reset when the living one lets go.
- With a substation controller as its island, a gateway still does without the living.
- A deploy that changes what gateways send cannot use a dark gateway's frame. Outputs that it would loosen fail safe at its deadline, until that frame no longer counts.
- Under the usual lease, a value that loosens without a dead gateway can still fail safe for a moment if that gateway's meter was slow, since its silence is shown after its frame has gone.
