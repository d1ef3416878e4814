# Two margins: a run of loss on one radio, and gateways that go dark together

Both stories failed in about one draw of a hundred, so a test of 40 draws failed after every few changes to the packets. A failure is too rare to steer by.
So the measure here is the age of a gateway's answer when a younger one replaced it. A lease ends at 1,995 ms.

## A slow gateway asked too late

In seed 41300046 a gateway with one radio got answers that were 1 s old, and then lost 14 packets in a row. Its alarm never rang, since an alarm waits a tick after any frame, and a frame goes every tick.
Its first urgent note went at 1.57 s, to one host. The copies for the others were replaced by those of the next plain frame.

Now the regular frame is the urgent one, if the gateway has heard nobody for 250 ms and the alarm is due within a tick. That is only on a link too slow for asking, and with no queue. Each host then repeats its answer within its usual budget.
In the traces that gave 15 to 20 more tries in the lease's last 400 ms, and one lease outlasted about 25 losses in a row.

| the village, one radio each, 12 draws of 30 s | over 1.8 s | over 1.9 s | lapses | gateways' kB |
| --- | --- | --- | --- | --- |
| before | 38 | 10 | 0 | 54,942 |
| after a silence of 300 ms | 30 | 7 | 0 | 55,836 |
| **after 250 ms** | 17 | 2 | 1 | 56,759 |

These are small counts, and the one lapse was not traced. It costs 3% more bytes on harsh links, and none on quick ones.

## A fuller answer led away from the host in use

While a gateway is dark, a total's answers grow 1.5 s old. Suppose that another gateway comes back just then, and a standby's answer has it 4 ms before that of the host in use. A part or a gateway took the standby's, which was in order, and the count changed.
The next younger answers came from the host in use, and were refused until they were proved against the standby's. That took 0.5 s, which the lease no longer had.

Now a standby's answer that has no news and is no younger waits for the host in use: 100 ms at a gateway, and one round of the tree at a part.

| bystanders of `gateways_that_go_dark_together…` | draws | over 1.8 s | over 1.9 s | lapses |
| --- | --- | --- | --- | --- |
| before | 200 | 177 | 24 | 4, in one draw |
| no answer waits for a proof | 40 | 41 | 14 | 0 |
| only parts wait, and for moves too | 40 | 21 | 7 | 1 |
| only gateways wait | 40 | 12 | 1 | 0 |
| both | 200 | 66 | 5 | 0 |
| **both, and only for a fuller answer** | 120 | 26 | 1 | 0 |

The bytes are the same. A proof can still take half a second while gateways come and go, and that was not traced.

The first form of this rule also held back a fuller answer that was *older*. On harsh links the host in use is often an orphan, whose young answer holds no lease, so the answer that would have renewed it waited.

## The alarm was put off on quick links too

In draw 35 of `a_start_on_narrow_links_converges_in_time`, a gateway went back to a pole whose link had a queue. It then allowed 500 ms more for each reply, and its regular frames put the alarm off for as long as they went on.
It never asked the substation, which was 50 ms away. Now a regular frame is urgent once the alarm is due, no more often than a try would be. In 40 draws the only lapse went, and the bytes changed by under 0.01%.

## Two levels on harsh links, through a pole with a queue

Seed 20000161 relapsed in about one draw of twelve, so its test of 16 draws failed more often than not. A pole there is a host of three sites and a twin of two roots, and its link has a queue of up to 500 ms.
The root kept to that pole's frames, though its twins had the same rows 200 ms younger. Answers then reached the gateways 1.3 s old or more, and the twins, which could not join them, were orphaned.

These are of the seed's first lull, for 24 draws, and of its tree of two levels alone. Each row has one change, unless it says otherwise.

| | over 1.7 s | over 1.8 s | lapses | answers of orphans | controllers' kB |
| --- | --- | --- | --- | --- | --- |
| before | 318 | 74 | 3 | 3,031 | 179,121 |
| A choice always goes with all its frames. | 283 | 59 | 5 | 3,106 | 181,460 |
| (a) A part whose link has a queue sends plain frames to one host. | 222 | 48 | 1 | 1,896 | 172,193 |
| That, and no answer to a part is repeated. | 206 | 56 | 4 | 2,516 | 167,490 |
| (b) Above slow links, a parent takes any twin's frame that is 100 ms younger. | 93 | 20 | 1 | 1,522 | 175,789 |
| **(a), and (b) only for equal rows**: half of 48 draws | 118 | 22 | 1 | 1,535 | 173,400 |

None of those 48 draws relapsed, where 3 of 32 had. (b) is kept to equal rows since each change of twin needs a proof while values move, and that was not measured.
In the story of `no_value_is_computed_without_a_living_gateway_on_harsh_links` the two took answers over 1.7 s from 133 to 66, in four draws.

A wrong guess was that the hosts' repeats filled the pole's link. Without them it has 7% fewer bytes and as many lapses.
The same seed has a tree of three levels, whose answers are 1.85 s old when they come. It can hold few leases, and yet has two fifths of the packets. Nothing was done about that.

## What is left of the dark gateways

With abridged marks, which are not in the tree, draw 40 of that test had a fail-safe. The root took a standby's frame that was only fuller, 4 ms before the first host's much younger one, and was then behind for 400 ms.
Its first proved answer reached the site in time, but was not passed on, being neither a move nor younger. Two cures are untried: to let such a frame wait on the way up too, and to count the end of being behind as a move.
