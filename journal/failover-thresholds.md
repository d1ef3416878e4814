# The failover rules, with their exceptions and thresholds

[The page on failover](../crates/edge/protocol/README.md) used to give each rule with every exception that a bug had added to it, and a reader could no longer find the rule. It now states the eight rules plainly, under the same numbers.
This entry records the exceptions as they stood after the fixes since `a79917ef`. [Twins](twins.md) and the entries that follow it in [the index](README.md#failover) say why each was added.

## The rules

The child's end is in [`protocol/src/edge`](../crates/edge/protocol/src/edge), and the host's in [`protocol/src/host`](../crates/edge/protocol/src/host).

1. **A gateway sends its whole frame on the scope's *beat*,** once a tick while values move, and at once on [news](../crates/edge/protocol/README.md#bands). A meter that is slower than a tick sends each measurement instead.
   An aggregator sends when its frame has moved, or is fresher or fuller. Each frame says when the next is due.
2. **A frame goes to the best host that echoes it with as good an answer as any.** A child leaves one whose answer lacks more than a twin's. A host that is over a tick slower than another ranks after it, and no plan is begun at one that is two ticks slower. Those before it are tried every three ticks.
   News goes to every host. A frame with no time for a second try goes to two, or to three or four on a slow link, 40 ms apart, while under six packets are in flight, or up to 22 on a long link.
3. **A frame that is not echoed in time goes to every host,** each round trip, and so does one whose answer is about to lapse. The child then counts on the first that echoes it.
4. **A child is missing when its newest frame is too old, and it is *silent*:** a host has called it, and asked its twins for it, in vain. A gateway has 500 ms to reply, and always time for a second call, or 1.1 s if the twin that carried its frames is silent too.
   A part has three round trips, and at least 300 ms. Until then the frame is kept for its lease, and after that the host gives no answer. A reply with no frame prolongs that by up to 2 s, and one that took over 800 ms neither counts nor brings a silent gateway back.
   While any twin hears a missing child without a usable frame, answers say that they lack the living, and no value changes for want of it.
5. **A child's best host *mirrors* its frames to the twins,** in batches, with their bands, each choice that it makes of them, and what the parent last said. A much fresher frame is mirrored before it is echoed, and again in the next batch.
6. **Each host tells news to every child whose [band](../crates/edge/protocol/README.md#bands) it leaves,** and again unless two twins say that they have. A child's idle twins are each told by one host.
   Otherwise it answers those who count on it, when the answer has moved, or is fresher and they are waiting.
   A twin at work also tells moves to the children of one that has sent no mirror for 250 ms. A move that a child is not waiting for is followed up, unless another comes: a gateway is told again, and a part is due to speak.
   A host *calls* a child whose frame is overdue, and that child then sends it every frame for 1.2 s, or until its own twin is echoed. A host with no live answer echoes nothing. A child that has moved to a newer plan sends only when called.
7. **A node holds one frame from each neighbour.** A later one from the same host replaces it. Another host's does if it is fuller, or else has more news, or else more moves, or else is younger, with 50 ms of favour for each place in the order of hosts.
   Moves count only between ages within 400 ms. A host also takes a frame that is merely as good if it is at first hand.
   But each change of host delays the proofs of rule 8. So for 250 ms after a frame that covers a weak gateway or lacks several, and is not late, a node changes only for one that is fuller, has more news or is 300 ms younger, or whose maker cannot use the answers to its twin's.
   It then goes back to a better host as soon as that is proved to have no older reading.
   Nothing less full replaces a frame until that is *late*: so old that one of its readings could have been given up. Then anything younger does.
   A frame is less full if it lacks a branch that the other has. Children that are 32 places apart count as one branch, and then the frame that lacks more gateways is the less full.
8. **A value changes only on a cut that has no older reading than that of its last write.** The whole cut may be later, by its dates or by the gateways' logical clocks. Or its host may prove it,
   since twins tell each other which frames each of theirs was made from. The gateway holds no other answer, and asks for [younger readings](../crates/edge/protocol/README.md#bands). If none come, the lease ends.
   An old plan leaves a value alone while a new one waits for those. An answer that lacks more gateways waits, at most until the lease's last moment, and every host is asked meanwhile. One that lacks a whole site needs a second host's word, or a lease since that site was last reached.
   For a second after an outage of its own link, a child takes none that lacks more than before. No value changes on an answer that lacks the gateway's own `optional` reading.

## Times and traffic

The others' leases have a *reserve* of 500 ms left when they hear that a gateway is missing, or less in a deep tree or on slow links. A deeper tree's beat is shorter. Each level below the root gives its children up sooner, but never before 1,100 ms. A child is given up sooner if the slowest sibling would not otherwise hear in time.

Where a round trip takes over 150 ms, a slow meter's measurement goes up to five times, 40 ms apart. An answer goes three times if the child has been losing answers, or its last is about to lapse.
Round trips that stay level for a second show the link's own length. Where one takes over 400 ms, and over 1.5 times that, nothing is repeated, and notes are spaced by the excess, since the link may be full. From 800 ms, or 1.6 s for a gateway, only one is in flight.
A child that has had no live answer for 2 s asks every host twice a second, and sends nothing else but news. A gateway that has just begun a plan asks no more often, or half as often if its host served the last plan.

Tries and copies are for lost packets, so a node whose packets are only late cuts down on them:

| queue | sign | what changes |
| --- | --- | --- |
| any, between gateways and hosts | The latest round trips on a quick link take over twice its own. | Echoes and frames are awaited for up to 500 ms longer. |
| short | Five round trips in a row, to two peers, take 100 ms over twice the link's own. | Tries are a round trip apart, nothing is repeated, and a frame goes to two hosts at most. On a quick link between controllers, parts then send no copies for 4 s, or for 32 s if it has filled again, and mirrors go once a tick with no proofs. |
| full | That wait is 200 ms within 6 s of a change of plan, or a start has filled a link that is not lossy. | Renewals go twice a second to one host, tries to two, and mirrors once a tick. Only the best host at work calls. |
| long | They take 500 ms over the link's own, or the node keeps running 100 ms late. | Renewals go twice a second to one host, tries once a second to two, and calls once a second. News is not held back. On a link that is both slow and lossy, a queue never counts as long. |
