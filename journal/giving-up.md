# When a child is given up

**The problem.** In the search, 40 of 3,000 seeds served a value that lacked an `optional` reading [for no recorded cause](judging-omissions.md). The old edge had one.
Rule 4 then said that a child is missing when its newest frame is too old.

**How we knew why.** We printed each table as it gave a child up, with how overdue the child was. Only 9 of 59 failed seeds failed again on a later build, so luck decides which do.
In most of those nine the child was not overdue at all, or had had no time to reply to a call. Its frames came as promised, and only its readings were old:
a meter that measures once a second, a lost sample, or a harsh hop. On real processes a hub gave up a whole site a moment before that site gave up its one dark gateway.

**The rule.** Age is no evidence, and nor is one host's deafness. A child is missing only when its frame is too old *and* some host has called it, and asked the twins for it, in vain.
Until then its frame is kept for its lease, and after that the host gives no answer. So a doubt costs a moment's fail-safe, and not a wrong value.
A dark gateway still costs its neighbours nothing, since the beat leaves about half a second between its frame being due and being too old.

| change | what showed the need | what it did |
| --- | --- | --- |
| A child must have left calls unanswered. A frame of any age within the lease is taken. | As above. | Of the 59 seeds, 2 had an omission, and not 9. In 330 others none had. A lower limit needed its delay no more, so that went. |
| A mirror names the children that its sender has called in vain, and a twin that hears one mirrors it. | A root with no link to a site lived on mirrors, and gave it up in a gap of 600 ms. A restarted host had no session with a gateway to call it on. | `no_value_of_a_new_plan_lacks_a_site…` was short in 3 of 80 draws, and then in none. |
| A twin that nobody needs gives a child up only on such a word. | It gave children up after a gap in mirrors, and sent that up when it was called. | Not measured alone. |
| The judge knows that an area with one controller has no standby. | Four seeds, three of them among the old edge's ten. | They pass. A second reader narrowed it twice: a partition excuses only readings on its other side, and a death only the dead controller's. |
| A part does without its parent no sooner than at 1.5 s. | One gateway's round trip was measured at over a second, and its pole refused good answers for 5 s. | That seed passes. |
| While readings are awaited, each frame that is nearly young enough goes too. | A timer behind one slow pole ended late everywhere: the slow pole's gateways ask for a later time, and only the latest was served. | In 96 draws the median lateness fell from 0.80 to 0.61 s, and the worst from 1.46 to 0.88 s. Other changes came in between. |
| An answer that lacks more gateways changes an output only at the last moment of its lease. | A host that was cut off answered its gateways with the little that it heard. They obeyed before any twin had been asked, and the guard on returns then kept the wrong value. | `no_total_is_short_for_one_host_that_is_cut_off` failed in 3 of 5 draws, and then in none of 10. Two seeds failed in 4 of 10 draws, and then in 1. |

The field in mirrors was reviewed before it went in. The form with no field has each twin mirror whatever is much fresher than the last mirror. We did not build it, since on slow links every twin would mirror most frames.

## Wrong guesses

- **That a part should have the time for eight calls,** shared among its hosts. A pole with wired gateways has one host, so its death cost its feeder a fail-safe in every draw. Each part now has three round trips.
- **That any mirror of a child is a sign of life.** A twin replied with a dead gateway's last frame, and its neighbours' leases lapsed. Only a frame that replaces the held one counts.
- **That every late note should count.** It was not tried: a gateway whose notes take over 800 ms could hold its scope in fail-safe for good, so it counts as silent.

## What it costs

With meters that measure once a second and harsh links to gateways, an answer is 1.5 s old with no fault. A fade of half a second then ends a lease, where it used to give a short value.
Ten of the 13 failures in 300 flat seeds were such, and all 13 were fail-safes.

So where a round trip is over 150 ms, the notes that a lease hangs on are now repeated 40 ms apart. In 9 of 16 traced relapses a gateway had lost 8 to 17 answers in a row, and had had time to ask only twice.
The repeats and the last-moment rule were both reviewed. These are 40 seeds that had failed, in two new draws each. The rules were tuned on them.

| each with those above it | draws that failed |
| --- | --- |
| before | 44 |
| An urgent frame is answered three times. A late, full answer may replace one that lacks more. | 34 |
| So is an answer that comes just before a lapse. A measurement no longer waits a tick behind an urgent frame. | 31 |
| A slow meter's measurement goes up to five times. | 25 |
| Repeats have tokens of their own, where they had used those for calls. Only the seeds that still failed were run. | 19 |

With such meters, harsh links and two levels, the time in fail-safe is 10 to 13% without repeats (4 draws), and 1.6 to 4.3% with them (8 draws).

## A child that no output can do without

The model gives such a child up only by the lease, which needs a flag from the compiler. We tried its best case by giving *every* child up only by the lease, under a program whose readings are all required.
In the last case above that gave 3.2% in fail-safe, against 2.5%, as means of 8 draws. So the flag was not built. A child that is heard now keeps its frame for the lease anyway, and a gateway puts off a fail-safe until its lease ends.

## Values that outlasted their lease

Five seeds held a value 10 to 184 ms too long, each after a controller's clock had stood still. In four, a datagram to it was then held up for longer than the pause, which is [the known limit](bugs/n-clock-that-stands-still.md):
by a slow link (31201124, 21205214, 41202220), or in a slow board's own queue (70000026). Seed 31201476 was [a bug](bugs/n-clock-that-stands-still.md), and 41200041 is that limit again.
One of the simulator's tests was once 6 ms over, and did not fail again in 880 draws. On harsh links the longest delay equals the quickest round trip, so any queue would put it within that limit.

## The last omissions

Six seeds still lacked an optional reading. We printed every message with its true time, and found two causes. The judge was not changed.

**An idle gateway knew only one controller** (21200318, 41202578, 31300570, 31301115). Its contacts were its own controller and its area's depots, and those were one board.
That was out as a deploy first needed the gateway. Its hosts had no session to call it on, and gave it up. Such a gateway now has the rest of its area as contacts, as in an area with no depot.

**A gateway believed one host that was cut off** (21300958, 51300408). Its other hosts had answered in full within about a second, and were only late, amid a deploy.

| an answer that lacks a site may change an output | result |
| --- | --- |
| when the lease ends, as before | Both seeds fail. |
| once the host that last reached the site agrees, or has been silent for a lease | The fourth draw of 51300408 fails. We took it that the host that was cut off had also been that one. This form was not kept in a commit. |
| **once two hosts agree, or a lease after any answer last reached the site** | All 24 draws pass. |

Until then it can only confirm the last value, or give the fail-safe. So a real partition can cost such an output a moment's fail-safe, if the second host is slow to agree. We did not measure how often.
Every host is asked meanwhile, but only if some value hangs on it. When every child asked, `whichever_area_is_cut_off_no_inverter_of_another_fails_safe` failed, though that test also fails by luck.

## Open

- If no twin has an answer for a whole lease, a gateway takes the short one of a host that is cut off (one draw in five of seed 31201648).
- A site's two hosts can both have their word from one root that is cut off. Only gateways ask for a second.
- A gateway whose contacts are all out, or have no slice of it, still hears of its first work late, and is given up meanwhile.
- A radio that fades for 600 ms is rightly given up. The judge still calls that an omission if one packet got through, even one for another plan (seed 41200288, which no longer shows it in its own draw).
- A cut of 0.7 s that begins just as a calm gateway's frame is due gives that gateway up for a moment. Its reading is then 1.57 s old, as the language allows.
