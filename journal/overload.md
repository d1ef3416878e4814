# Overload still outlasts its cause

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
