# Two faults of very slow links

Both showed when new packets redrew two tests that had passed by their draws.

## Mirrors on a link that seems full

With a round trip of a second between controllers, their packets were 2.13 to 2.57 times the usual over six seeds, against a bound of 2.5.

The first guess was the gateways, which ask every host while answers alternate between late and orphaned. Fewer second opinions, fewer repeated answers, a least gap between answers and no copies
each moved only the draw. The test counts only packets between controllers, and three quarters of those were mirrors.

A host whose links seemed full mirrored once a tick, which is more often than over a link that is only slow. It now waits up to two ticks once the round trip is over 0.8 s. The six seeds give 1.88 to 2.21.

## A gateway that is too far to reply

With 900 ms more each way to two gateways, the other feeders failed safe in five draws of eight. The first guess was that the root kept a twin's frame, and waiting for no proof changed nothing.

Such a gateway's frames serve the others for as long as they keep coming. But once it has measured its round trip it keeps one note in flight, and its hosts do not think the next overdue for a second.
So its last frame was kept until it was 1.8 s old, and every lease ended with it. A gateway whose round trip is 1.6 s or more is now given up when the others have only their reserve left.
No draw of eight fails at 900, 1,100 or 3,000 ms. The cost is that such a gateway is missing after about two lost packets in a row.
