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
