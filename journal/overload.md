# Overload outlasts its cause

**The problem.** On a machine that is too small, [real runs collapse](where-the-time-goes.md) and stay so. The simulator shows the same with one queue for all datagrams: `stops` on 40 controllers needs about 7,000 a second, and has no fail-safe.
With room for 8,000, its deploy and stop fill the queue, which then stays full for 14 s. Nothing is controlled until the run ends.

**What fills it.** Not one thing. At 22 datagrams a second for each gateway, calls were a fifth, and offers of directives, check-ins, urgent frames, replies to calls and word of missing plans each a tenth or so.
Every one has a timer of its own, with a longest gap, so none of them slows down as the queue grows.

**What was tried,** at 82eb62dc, with seed 16201. Each figure is one simulated run, in inverter-seconds of fail-safe. About 38,000 means all of the time.

| | room for 8,000 | for 5,500 | the queue's last 10 s |
| --- | --- | --- | --- |
| nothing | 37,473 | 38,180 | full, then draining |
| A link that was quick and is slow counts as full at any time, and not only in a change. | 36,912 | 38,357 | |
| That, and moves only twice a second | 37,496 | 38,447 | |
| That, and fewer tries of better hosts | 37,258 | 38,447 | |
| That, and waiting for an echo as long as the queue is. This is *the edge's four*. | 22,789 | 38,432 | |
| The link drops a repeated request for twelve times the queue's delay. This is *the gate*. | 37,045 | 38,246 | 250 to 700 ms |
| The gate, on all notes and mirrors too, for twice the delay | 26,063 | 37,090 | 170 ms |
| The edge's four, and the gate on requests and mirrors | 19,582 | | under 100 ms |
| That, with a full link counted as overloaded | 12,339 | | empty |

The gate holds the queue short, which nothing else did. But a dropped packet is a lost one to whoever sent it, so gateways are given up and exchanges of several steps seldom finish. Control came back 8 s after the last change at best.

## A second try: say less, and for longer

The story is smaller: 24 controllers and 241 gateways in a calm, which need 1,100 datagrams a second. At second 6 every controller is paused for 3 s, or every link is slow for 3 s, or a program is deployed.
With room for 3,500, none of the three had recovered 17 s later.

**What filled it.** Each gateway sent three urgent notes a second, to several hosts. That made every host needed, so each called each gateway, and each call drew a reply. Calls and replies were half of all the datagrams.
And a node forgot an overload 2 s after its last slow round trip, though round trips then took longer than that. When the queue did drain, everyone went back to copies at once, and sent up to 7,400 a second.

These are inverter-seconds of fail-safe, summed over six runs with room for 2,600 to 5,000. About 17,000 in a run means that it never recovered. Each run is one draw.

| rules | fail-safe | runs that never recovered |
| --- | --- | --- |
| none | 80,510 | 4 |
| (a) An overloaded host calls no gateway. | 69,092 | 3 |
| (a), (b) an overloaded child tries one host, and (c) two long round trips show an overload | 44,672 | 1 |
| those, (d) it lasts until a quick round trip, and (e) the link then counts as full for 4 s | 36,949 | 0 |
| all, and one peer is enough to show it, but without (a) | 49,960 | 1 |
| the same, without (b) | 60,966 | 2 |
| the same, without (c) | 47,115 | 0 |
| the same, without (d) | 39,547 | 1 |
| the same, without (e) | 39,418 | 1 |

By themselves (d) and (e) gained nothing. Two of the rules were then narrowed, at little cost. A child that has heard no host for 2 s still tries a second, or it could not leave a dead one.
And (c) needs round trips of over a second, on a link that was once quick, since packets that are merely held back could otherwise pass for a queue.

Rule (a) also hurt poles on narrow links: `known_issue_poles_on_narrow_links…` went from 5 fail-safes in a draw to 43, over eight draws. So it now acts only if round trips to gateways have shown the queue, which gives 11.
To go by the lag of the last four round trips gave 11 too, but lost much of the gain, and one run never recovered.

Rule (e) failed draw 52 of `a_start_on_narrow_links_converges_in_time`. A gateway that had been behind a pole's queue went on trying only two hosts, and was slow to reach the substation. So (e) is gone,
and the other rules act only after round trips of over a second. That is simpler, and as good: twelve runs had 74,640, or 37,320 for six, and all recovered. The 100 starts on narrow links have no lapse,
and 47 answers over 1.7 s old, against 50 with no rule. Over 1.8 s they have 4, against 1.

| room | cause | control is back after the cause has ended, s |
| --- | --- | --- |
| 2,600 | pause | 10.2, 8.9 |
| 3,500 | pause | 6.7, 6.6 |
| 3,500 | slow links | 5.7, 5.8 |
| 3,500 | deploy, from when it is asked for | 11.1, 15.7 |
| 5,000 | slow links | 4.8, 4.3 |
| 5,000 | pause | 2.3, 1.8 |

**So overload now ends by itself with room for three times the calm traffic, but not within the five seconds that are wanted.** With 2.4 times, some nearly equal forms had a run that never recovered. It has not been tried on real processes, with moving readings, or on the story of the first table.
While a host is overloaded it gives no dead gateway up, so that one's scope fails safe until the overload ends. A quick link that becomes very long is taken for overloaded for 6 s, where it was for 2.
What is left in the recovery is mostly questions about overrides, up to 680 a second, and check-ins.
